# A transaction waited for itself at a cutover

**Found by** an independent model-run test of the fencing of schema changes. No release has had the bug.

**Symptom.** A transaction inserted a child row. Another session then created a second child of that parent, or renamed the parent
before `FINALIZE UPGRADE`. The transaction's next use of the new definition waited for `innodb_lock_wait_timeout`, as did the job and
all other statements on that definition.

**Cause.** The fence waited for the transaction's check of the foreign key. The aggregator recognized such a deadlock only for tables
that the transaction had named or cascaded to. It also missed a cycle through the row lock of another transaction.

**Fix.** Once a fence has taken 2 s, a transaction with row locks gets error 1213 instead of waiting. That also ends some transactions
for which the fence does not wait.

**Test.** `CutoverTest.ATransactionThatHasOnlyCheckedTheParentDoesNotDeadlockWithANewChild`.
