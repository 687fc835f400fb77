# A locking SELECT that assigned a variable deadlocked

**Found by** the independent model-run test of transactions and constraints.

**Symptom.** `SELECT @v := ... FOR UPDATE` got or caused error 1213 where MySQL only waits: beside a locking join with one row of a
[reference table](../../open/reference-row-deadlock.md), and among transactions that [lock in key order](../../../design/lock-order.md).

**Cause.** A statement locks its partitions in parallel, and runs again if that forms a cycle. A statement that changes its session
was excluded from that, although the session can undo those changes for a new plan.

**Fix.** It runs again too, after that undo. It still fails if it has released a user-level lock from an earlier statement.

**Tests.** `LockContentionTest.LockingReadsThatAssignVariablesDoNotDeadlock`, and
`test_lock_of_a_reference_row_that_assigns_a_variable_only_waits`.
