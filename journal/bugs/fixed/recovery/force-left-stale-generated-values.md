# FORCE left stale generated values

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** The repair turned NULL into 0 for a column that had become `NOT NULL`, and the generated column that read it stayed NULL.

**Cause.** `RowUpgrader` fitted each value to its column separately.

**Fix.** If that changes a row, its generated columns are computed again, except those in the primary or shard key.

**Cost.** The repair copies each row once more.

**Test.** `ForcedRecoveryTest.GeneratedValuesFollowAnInputThatIsFittedToItsColumn`.
