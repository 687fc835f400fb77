# Compactions and writes of large rows take uncounted memory (open)

**Found by** a probe of the [fix for writes of large rows](../fixed/limits/writes-of-large-rows-exceed-memory.md).

**Symptom.** On leaves with 128 MiB, a `DELETE` of 30 rows of 5 MB reached 105 to 108% of the limit when it directly followed an `UPDATE` of
all of them. The leaves were at 69% between the two statements, instead of 41%.

**Cause,** from reading the code. Each large row fills a write buffer, and so becomes a run of level 0. A compaction, and the cursor of a
write, hold one block of every run, and neither counts it.

**Fix.** None was tried. A compaction of fewer runs would leave more of them for each cursor.

**Test.** `test_deletion_after_an_update_of_large_rows_keeps_to_the_limit` is expected to fail.
