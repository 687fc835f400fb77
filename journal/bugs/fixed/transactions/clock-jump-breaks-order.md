# One wrong wall clock ended the real-time order of commits

**Found by:** the independent model-run test of recovery and clocks.

**Symptom:** An aggregator was a day ahead for one statement. Even after a restart of all nodes, half of the
snapshots had a commit without the one that ended 50 ms before it.

**Cause:** Every hybrid clock adopted the high timestamp and then only counted, at its own node's rate of
requests. The logged ceilings kept it across restarts.

**Fix:** A clock that is ahead of its wall clock advances with the monotonic clock, so nodes that have
exchanged messages stay in step. The rate is 7/8: the lead then shrinks, and a fast monotonic clock cannot
drive the cluster further ahead. Refusing a high timestamp was rejected, because a node cannot tell which
clock is wrong. That alone left idle leaves behind, so
an aggregator thread whose timestamps lead by over 5 ms also sends them to all leaf threads, once a
second. It does so at once after a further jump, as when restarted leaves continue from different ceilings.

**Test:** `ClockJumpTest`.
