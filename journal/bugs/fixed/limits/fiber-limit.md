# Waiting transactions aborted both leaves

**Found by** the independent model-run test of the code against its libraries and the kernel. That of the core later
showed the same with commits and snapshots.

**Symptom.** The leaves reached `vm.max_map_count` with 600 transactions that waited for locks, or 4,000 simultaneous
commits on 16 threads.

**Cause.** The limit on fibers exempted transactions that held locks in the partition, and each takes a fiber for each
partition. Prepares, snapshots and client commands had no limit.

**Fix.** Lock holders have a limit too, a quarter higher than that of newcomers. Above those limits, the process has one
that follows from `vm.max_map_count`, so it refuses only what was about to abort. There a leaf refuses requests with
error 1213, an aggregator queues commands, and parallel tasks run in sequence. Commits
[queue](commits-refused-at-fiber-limit.md).

**Test.** `FiberLimitTest` and `HeavyStatementTest.CommandsWaitAtTheFiberLimit`.
