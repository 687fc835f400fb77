# A forced election made leaves delete the only copies of partitions

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** An aggregator with a map from before a rebalance was forced to be the master before the leaves had started.

**Cause.** The election raises all epochs, and a leaf took any later epoch without its copy for a removal.

**Fix.** The statement is refused until a leaf answers and the aggregator has the newest map. A leaf that returns later
reports a copy from a skipped epoch, so that `ATTACH LEAF ... FORCE` can choose it. If the partition serves, the leaf
saves the copy.

**Test.** `RestartTest.CopiesThatAForcedMasterDoesNotKnowCanBeChosen`.
