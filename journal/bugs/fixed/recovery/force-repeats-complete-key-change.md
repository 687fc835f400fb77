# FORCE with complete logs revived deleted rows, and stored rows twice

**Found by** independent model-run tests of solo leaves, and of the operator's procedures.

**Symptom.** While a leaf served alone, `ALTER TABLE` changed a primary key, and clients then deleted rows or updated the new key. The leaf was
lost, and `FORCE` replayed the complete witness log. All 100 deleted rows existed again, or 100 rows had become up to 158.

**Cause.** The repair copies a table's former rows into each partition that may lack the new index. A partition's fence shows that it has
the index, but the repair asked for the fence only if the job had ended, by the wall clock, before the earliest loss of any partition.

**Fix.** Always asking for the present fence would lose rows, because a job that spans `FORCE` raises it in an incomplete partition too. So a
forced partition now stores its fences as they are when it starts, and the repair skips a partition that had fenced the build by then. Nodes of
release 0.4.0 ignore these entries, and the former rule still applies to partitions that they continue.

**Tests.** `KeyChangeForceTest.RowsDeletedInTheLastStepDoNotReturnFromCompleteLogs` and `RowsWithUpdatedKeysExistOnceAfterCompleteLogs`
use the default witness log limit, and failed without the fix. The earlier tests of this case had turned the witness log off.
