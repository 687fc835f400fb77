# A long rebalance stalled every read of all partitions

**Found by** a model-run measurement of the repair after `REMOVE LEAF ... FORCE`, on 8 leaves with 3,200 partitions.

**Symptom.** `SELECT COUNT(*)` waited for the whole rebalance, 43 and 100 s on a busy machine. So did the repair.

**Cause.** A snapshot starts again if a primary is being handed over. With small partitions, the next handover began
before the last one had ended.

**Fix.** After 0.5 s of moves, the master plans none for 0.5 s, unless a node is stopping. Copies go on meanwhile, so the
moves come in larger groups. The longest read then took 0.7 s, and the rebalance 18 s. Reading 64 partitions at a time had
not helped the repair, because each of its passes met the group that was moving.

**Test.** `ClusterCommandTest.ReadsOfAllPartitionsContinueDuringALongRebalance`.
