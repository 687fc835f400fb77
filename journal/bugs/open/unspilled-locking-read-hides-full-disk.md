# A locking read that cannot spill can get error 1041 or 1197 instead of 1114 (open)

**Found by** the tests of the fix for [the error codes of full disks](../fixed/limits/full-disk-gives-other-errors.md).

**Symptom.** The leaves lack spill space, and the result of a locking read fits their memory. On a real cluster, the read got error 1197,
because the partitions of one leaf together returned over 128 MiB. In the simulator, it got error 1041 from the aggregator, whose memory
the result exceeded. Neither message names the disk.

**Cause.** A leaf that cannot spill sends its whole output at once. Only a partition's `WriteContext` knows of the failed spill, so the later
checks of the reply's size, on the leaf and in `Router::HandleOutputPart`, report their own limits.

**Why it is open.** A complete fix changes the reply. A leaf that failed at once would refuse the reads that fit in memory, which work today.

**Test.** `SpillingTest.LockingReadThatFitsOnlyItsLeavesReportsTheFullDisk` is expected to fail with error 1041.
