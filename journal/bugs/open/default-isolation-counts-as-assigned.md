# Two ways to set the default isolation level count as an assignment (open)

**Found by** a review of the [fix for chained transactions](../fixed/transactions/chained-summary-locks.md); it was not run.

**Symptom.** After `SET GLOBAL transaction_isolation = DEFAULT` or `SET @@transaction_isolation = DEFAULT`, a grouped `INSERT
... SELECT` does not lock its source rows.

**Cause,** from reading the code. Both statements store the default level as if the client had chosen READ COMMITTED, which
turns those locks off.

**Test.** `test_summary_locks_its_source_with_the_default_isolation_level` in `tests/cluster/transactions/test_locking.py` is
expected to fail.
