# Counter updates of one row deadlocked when they added zero

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** Two transactions shared a row, both then added a fee of 0, and one got error 1213.

**Cause:** An update without a change always asked for the exclusive lock.

**Fix:** A transaction that already shares the row records an increment of zero. Two sharers whose comparisons
each depend on the other's outcome have no serial order, so that remains a real deadlock.

**Test:** `test_adding_zero_to_a_shared_row_does_not_wait` in `tests/cluster/transactions/test_increments.py`.
