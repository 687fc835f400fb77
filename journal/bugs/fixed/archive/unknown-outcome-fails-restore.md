# RESTORE ... UNTIL failed for the unknown outcome of any schema change

**Found by** an independent model-run test that restored one archive with release 0.4.0 and with the
[search for a change's outcome](until-omits-schema-change.md). No release has this bug.

**Symptom.** A cluster was lost while its archive caught up, between two schema changes. `UNTIL LATEST` and every moment after
the first change failed with error 1210, even if that change was in another database. Release 0.4.0 restored the exact state.

**Cause.** The restore needed the outcome of the last attempt whatever it changed, and had no fallback.

**Fix.** It skips an attempt that changes no entry of the backup's database. For any other attempt with an unknown outcome,
`UNTIL LATEST` stops just before it, with a warning.

**Cost.** Such a restore lacks the archived writes after that change. A moment after it is still refused, because no exact
answer exists.

**Tests.** `PointInTimeRestoreTest.OutcomeOfASchemaChangeInAnotherDatabaseIsNotNeeded` and
`LatestMomentPrecedesASchemaChangeWithAnUnknownOutcome` failed without the fix.
