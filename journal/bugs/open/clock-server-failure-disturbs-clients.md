# A failure of the cluster clock's server delays writes and can refuse a snapshot (open)

**Found by** the author of the [cluster clock](../../design/cluster-clock.md).

**Symptom.** A silent server delays the writes of healthy pairs once, by about 200 ms. If an aggregator and a leaf both cannot reach it, a
REPEATABLE READ transaction of another aggregator can get error 1213 on that leaf.

**Cause.** A commit waits for the server until its coordinator gives up the clock. A snapshot cannot tell whether a write outside the clock's
generation preceded it.

**Tests.** `ClusterClockTest.SilentClockServerDelaysNoWrite` and `SplitClockTest.LaterWriteOutsideTheGenerationIsNotShown` are expected to fail.
