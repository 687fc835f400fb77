# Release 0.4.0 cannot alter a table with an index that only 0.4.1 accepts (open)

**Found by** an independent model-run test of the fixes of definitions, in a cluster with both releases.

**Symptom.** Before `FINALIZE UPGRADE`, a new aggregator creates `KEY ((LEFT(text_column, 5)))`. An aggregator of release 0.4.0 then
gets error 1071 for an `ALTER TABLE` of that table. Its `INSERT` and `SELECT` work.

**Cause.** The [fix that accepts such an index](../fixed/schema/valid-expressions-refused-in-definitions.md) does not wait for
cluster version 6, and release 0.4.0 takes the expression for a `TEXT`.

**Test.** `UnfinalizedClusterTest.AnIndexThatTheOldReleaseRejectsNeedsFinalization` is expected to fail.
