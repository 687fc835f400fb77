# ADD FULLTEXT delayed the writers of its table

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** With rows of 3 KB, updates of the table waited 2 s, where the manual promises 300 ms.

**Cause.** `RowBatchProgram` limited a batch to 1 MiB of rows, which can be 150,000 entries. The rows stayed locked during the
commit of those entries, which the batch's timeout does not cover.

**Fix.** The size of a batch includes a bound for its full-text entries, so it has at most about 4,000 of them, or one row. That
also applies to row expiration, and to rewrites and key changes that rebuild such an index.

**Cost.** Those jobs take more and smaller batches.

**Test.** `BatchSizeTest.ABatchWritesFewFulltextEntries`. Without the fix, one batch wrote all 20,040 entries.
