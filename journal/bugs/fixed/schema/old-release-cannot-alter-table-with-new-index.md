# Release 0.4.0 could not alter a table with an index that only 0.4.1 accepts

**Found by** an independent model-run test of the fixes of definitions, in a cluster with both releases.

**Symptom.** Before `FINALIZE UPGRADE`, a new aggregator created `KEY ((LEFT(text_column, 5)))`. An old one then got error 1071 for any
`ALTER TABLE` of that table.

**Cause.** The [fix that accepts such expressions](valid-expressions-refused-in-definitions.md) did not wait for cluster version 6.

**Fix.** Until that version is active, such an index and `FROM_UNIXTIME` in a definition get error 1235. Release 0.4.0 refused both.

**Cost.** None.

**Test.** `UnfinalizedClusterTest.ExpressionsThatTheOldReleaseRejectsNeedFinalization`.
