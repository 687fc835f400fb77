# A leaf that was being removed did not fail over

**Found by** the independent model-run test of the core.

**Symptom.** While `REMOVE LEAF` moved a pair's partitions, a stalled disk of either leaf, or its cut from the aggregators, stopped
them indefinitely, although in-sync copies were up.

**Cause.** The removal unpairs the leaves at once, and the rules for a leaf that still runs compare it with its partner.

**Fix.** For an unpaired leaf, they use the leaf that is in sync for most of its partitions.

**Tests.** `PlannedMoveTest.RemovedLeaf*`.
