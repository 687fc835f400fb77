# Writes of several rows of 5 MB exceeded the memory of a small leaf

**Found by** a model-run probe of the byte limits of batches, and repeated by an independent model-run test.

**Symptom.** With 128 MiB and one thread for each leaf, an `UPDATE` of a unique column in 12 rows of 5 MB got error 1041 without any other
client. A `DELETE` of 30 such rows took a leaf to between 98% and 128% of its limit.

**Causes and fixes.**

- A branch spills only while it runs, and did so only before a further write. Three idle branches with one row each left no room for
  the next call. A large call now spills its branch at its end if a similar call might not fit.
- All partitions of a call read their rows at once, with several uncounted copies each. They now take turns once a table has shown a large
  row. The `DELETE` peaks at 73 to 86%.
- The commit of the repaired `UPDATE` of 30 rows then reached 125%, because all branches applied their rows at once. They take turns too,
  which lowers that peak to 85%.

**Cost.** On a table that has had a row above 1/64 of the budget since the leaf's start, a statement writes to a thread's partitions one after
the other.

**Open.** Separate statements do not take turns, and [the row store's own copies](../../open/large-rows-in-many-runs.md) are not counted.

**Tests.** `test_update_of_several_large_rows_fits_in_the_budget` and `test_deletion_of_large_rows_keeps_the_leaves_within_their_limit`.
