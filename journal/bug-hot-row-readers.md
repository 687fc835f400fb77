# Readers of one undecided row crowd out other reads (open)

**Found by** load tests with a failover.

**Symptom.** While a row's writer waits for a failover elsewhere, its readers take all of a leaf's fibers for reads.
Other reads that need a fiber get error 1213.

**Cause.** Each waiting read has a fiber, and the limit is for the whole leaf.

**Open.** Equal reads would have to share one run. Not attempted on this code.

**Test.** `WaitingReadTest.ReadersOfAnUndecidedRowLeaveRoomForOtherReads` expects that failure.
