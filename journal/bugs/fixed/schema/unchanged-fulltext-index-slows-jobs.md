# A full-text index slowed jobs that did not change it

**Found by** an independent model-run test of the [limit for full-text entries](fulltext-build-blocks-writers.md), before its release.

**Symptom.** On 6,000 rows of 15 KB with a full-text index, `CREATE UNIQUE INDEX` took 5.0 s instead of 0.5 s, and adding a column
with the default `(uuid())` took 5.4 s instead of 0.9 s.

**Cause.** `RowBatchProgram` counted the words of every full-text index, so each batch had one row, although it wrote no word.

**Fix.** A batch that fills new columns or indexes counts only the full-text indexes that are not public yet. Row expiration
still counts all of them. The fix has no cost.

**Test.** `BatchSizeTest.AnUnchangedFulltextIndexDoesNotReduceTheBatches`. Without the fix, a rewrite took 46 steps instead of 7.
