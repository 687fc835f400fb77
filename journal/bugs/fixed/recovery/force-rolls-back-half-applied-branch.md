# `FORCE` rolled back a large branch that had applied some of its rows

**Found by** an independent model-run test of client histories with large transactions.

**Symptom.** From a disk image of the seconds after a large commit, a partition kept 4,524 of its 60,000 rows. The report called
them rolled back.

**Cause.** A new primary recovers such a branch as prepared. Only its log shows the applied parts, and the master searched only
the logs of partitions without a branch.

**Fix.** A leaf says whether a prepared branch is staged. The master then searches that partition's log too, and an applied part
commits the transaction.

**Test.** `ForcedLargeCommitTest.PartlyAppliedBranchOfAnImageIsCommitted`.
