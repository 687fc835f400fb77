# An unchanged upsert locked only one copy of a reference row

**Found by:** the independent model-run check of client histories.

**Symptom:** Children were inserted under a row that `ON DUPLICATE KEY UPDATE id = id` had locked, and its
cascade deleted them.

**Cause:** The lookup of a duplicate went to partition 0 alone, and only writes reached the other copies.

**Fix:** Its exclusive lock goes to all copies.

**Test:** `test_locked_row_of_reference_table_blocks_new_children` in `tests/cluster/transactions/test_locking.py`.
