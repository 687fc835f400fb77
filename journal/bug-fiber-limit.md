# 600 waiting transactions aborted both leaves

**Found by** the independent model-run test of the code against its libraries and the kernel.

**Symptom.** The leaves reached `vm.max_map_count`.

**Cause.** The limit on fibers exempted transactions that held locks in the partition, and each takes a fiber for each
partition.

**Fix.** They have a limit too, a quarter higher than that of newcomers. Commits and rollbacks are not refused. The
fibers of prepares, snapshots and client commands are still bounded only by the number of connections.

**Test.** `FiberLimitTest.AppliesToTransactionsThatHoldLocks`.
