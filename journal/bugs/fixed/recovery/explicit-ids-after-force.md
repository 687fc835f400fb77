# Ids that were inserted again after FORCE were also generated

**Found by** the independent model-run test of AUTO_INCREMENT, loads and backups.

**Symptom.** In a cluster of one pair, a restarted aggregator generated the ids of lost rows that the operator had
inserted again.

**Cause.** An aggregator kept the end of its block as what the allocators know, although they had gone back. So it did
not tell them of lower explicit ids.

**Fix.** It keeps only its next value.

**Test.** `SequenceTest.ExplicitValuesReachAllocatorsThatHaveLostTheirState`.
