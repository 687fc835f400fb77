# SKIP LOCKED lost rows of a hash join

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** A single client got 10 of 20 rows.

**Cause:** The lookup that locks a candidate overwrote slots that the running join still needed.

**Fix:** The candidates of a join are buffered first.

**Test:** `test_skip_locked_returns_every_unlocked_row_of_a_hash_join` in `tests/cluster/transactions/test_locking.py`.
