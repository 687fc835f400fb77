# Generated ids stayed below an explicit one after a failover

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** After id 50,000,000 was inserted while a leaf was paused, another aggregator generated
10,000,001.

**Cause:** The unavailable allocator was skipped, and later served the rest of its stripe.

**Fix:** The aggregator records such a value in a counter of the cluster map, and each claim starts above that
counter in its own map. It does so in the background, so that the write needs no master.

**Test:** `SequenceTest.AllocatorThatHasMissedAnExplicitValueHandsOutNoLowerOne`.
