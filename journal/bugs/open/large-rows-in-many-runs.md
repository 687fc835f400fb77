# Compactions and writes of large rows take uncounted memory (open)

**Found by** a probe of the [fix for writes of large rows](../fixed/limits/writes-of-large-rows-exceed-memory.md).

**Symptom.** On leaves with 128 MiB, a `DELETE` of 30 rows of 5 MB reached 105 to 108% of the limit when it directly followed an `UPDATE` of
all of them. The leaves were at 69% between the two statements, instead of 41%.

**Cause.** Each large row fills a write buffer, and so becomes a run of level 0. A compaction, and the cursor of a write, hold one block of
every run, and neither counts it. With 24 rows, the leaves reached 105 to 124% in six runs. At those peaks, jemalloc's profile of three leaves showed
24 to 30 MiB in the write's cursor on the row store, 10 to 35 MiB in cursors on the transaction's spilled writes, up to 20 MiB in encoded
results, and only 6 to 11 MiB in compactions and flushes.

**Fix.** None was tried, because no single holder explains the excess. The cursors would have to load values only on demand. A compaction of fewer
runs would leave more of them for each cursor.

**Test.** `test_deletion_after_an_update_of_large_rows_keeps_to_the_limit` is expected to fail.
