# The subquery of SET took no lock

**Found by** the independent model-run test of the core.

**Symptom.** A transaction that read a balance with `SET @b = (SELECT ...)` and then wrote it lost a concurrent update,
which MySQL prevents.

**Cause.** InnoDB reads a snapshot only for `SELECT`; other statements take shared locks.

**Fix.** The subqueries of `SET` and `DO` lock in a transaction that may write. With autocommit, or in a read-only
transaction, they still read a snapshot. The cost is that they can now wait for writers, and block them.

**Test.** `test_subquery_of_an_assignment_locks_in_a_writing_transaction`.
