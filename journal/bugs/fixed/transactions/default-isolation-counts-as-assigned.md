# Two ways to set the default isolation level counted as an assignment

**Found by** a review of the [fix for chained transactions](../transactions/chained-summary-locks.md); it was not run.

**Symptom.** After `SET GLOBAL transaction_isolation = DEFAULT` or `SET @@transaction_isolation = DEFAULT`, a grouped `INSERT
... SELECT` does not lock its source rows.

**Cause.** Both statements stored the default level as if the client had chosen READ COMMITTED, which turns those locks off.

**Fix.** The global form removes the catalog's entry, and the other marks the level of the next transaction as the default.

**Cost.** None. An entry that an earlier release has stored stays until the statement is repeated.

**Test.** `test_summary_locks_its_source_with_the_default_isolation_level` in `tests/cluster/transactions/test_locking.py`.
