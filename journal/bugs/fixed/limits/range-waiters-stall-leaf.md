# Many waiters for a range stalled their leaf

**Found by** the independent model-run test of the code against its libraries and the kernel.

**Symptom.** When a writer committed, all 930 SERIALIZABLE scans that waited for it in 16 partitions of each leaf got "its
leaf has failed", although both leaves ran.

**Cause.** 15,000 fibers continued in one iteration of the loop, and each one's range locks cost time for every other
holder. The aggregator closed the silent link.

**Fix.** Waiters beyond the 32nd of a queue continue like long work, two in an iteration.

**Test.** `RangeLockTest.ManyWaitersContinueInSeparateIterations`.
