# sql_select_limit locked rows that it did not return

**Found by:** the independent model-run test of clients.

**Symptom:** With a limit of 1, `FOR UPDATE SKIP LOCKED` locked all jobs, and `GET_LOCK` or `:=` ran for every
row.

**Cause:** The rows were computed, and then dropped before they were sent.

**Fix:** The planner applies the setting as a `LIMIT`, and it is part of the plan's cache key.

**Test:** `test_select_limit_locks_only_returned_rows` in `tests/cluster/transactions/test_locking.py`.
