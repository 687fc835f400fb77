# FORCE of an old disk rolls back part of an earlier commit

**Found by** the independent model-run test of client histories.

**Symptom.** A disk was copied within 50 ms after a transfer across pairs was acknowledged. After `ATTACH LEAF ...
FORCE` of that copy, the credit was missing, without a warning. Commit fbb7d93 has the bug too.

**Cause,** from reading the code. The commit record is written lazily, so the copy has only the prepare record. The
other participant has forgotten the outcome, and answers that the transaction was aborted.

**Fix.** Leaves [retain their logs](../../../design/log-retention.md), and after `FORCE` the master
[decides prepared transactions from them](../../../design/forced-transactions.md). If the logs no longer reach back to the
transaction, the branch is rolled back and reported as in doubt, with its rows.

**Test.** `test_forced_old_disk_keeps_a_commit_from_before_its_copy`, `ForcedTransactionTest`, and the fault scenario
`force-split-commit`, in which release 0.3.0 split 3 commits.
