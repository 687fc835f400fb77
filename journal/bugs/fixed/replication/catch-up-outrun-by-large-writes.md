# Large writes kept a returned leaf from catching up

**Found by** the fault checker.

**Symptom.** A loop of updates of 9 and 18 MB kept a pair at one copy for 120 s.

**Cause.** A staged commit logs as fast as one copy can store, and the returned leaf replays at that same rate.

**Fix.** While copies replay less than twice as fast as the log grows, calls that write over 64 KiB share 4 MB/s per
shard. Small writes are not delayed, since replaying one costs far less than running it.

**Test.** `CatchUpMonitorTest` and `LargeTransactionTest.SlowCatchUpThrottlesOnlyLargeWrites`.
