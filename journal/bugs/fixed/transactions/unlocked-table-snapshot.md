# A locking read saw its unlocked tables outside the snapshot

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** With `FOR UPDATE OF a`, a co-located table `b` showed later commits under REPEATABLE READ, and
half of a transfer under READ COMMITTED.

**Cause:** One lock made the whole fragment read the latest rows.

**Fix:** The planner never puts scans with and without a lock into one fragment. Such joins cost a further
call.

**Test:** `test_unlocked_tables_of_a_locking_read_use_the_snapshot` in `tests/cluster/transactions/test_locking.py`.
