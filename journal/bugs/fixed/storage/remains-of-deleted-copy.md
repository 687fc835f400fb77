# The remains of a deleted copy could catch up with rows of their own

**Found by** a review during the independent model-run test of replication and storage. It was not seen on a cluster.

**Symptom.** A replica could keep rows that its primary does not have.

**Cause.** A leaf discards the log of a removed copy before the deletion of its rows is durable. After a crash, the rows
can be ahead of the copy's position. If the partition returns to that leaf, replaying the primary's log corrects them,
unless a restart without that copy has given up those records.

**Fix.** A copy that has never been in sync gets a snapshot if its position precedes such a restart or a forced election.

**Test.** `DivergenceTest.RemainsOfADeletedCopyDoNotCatchUpAcrossAnUncomparedRestart`.
