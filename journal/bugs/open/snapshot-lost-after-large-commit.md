# A failover ends the snapshots that began during a large commit (open)

**Found by** an independent model-run test of transactions and locks.

**Symptom.** REPEATABLE READ transactions began while a commit of over 8 MiB was applied to another table. After a leaf was
killed, all five got error 1213 for their next read.

**Cause,** from reading the code. On a replica, `GetWriteSet` returns nothing for a commit with parts, so `PartitionHistory`
drops the states from that timestamp on.

**Test.** `SpilledClockSnapshotTest.SnapshotThatBeginsDuringALargeCommitSurvivesAFailover` is expected to fail.
