# Removed leaves joined again and took partitions

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** After the removal of 34 leaves, two of them held half of the partitions, which were lost when the machines
were erased.

**Cause.** The map remembered only the last 32 removed nodes.

**Fix.** It remembers all. Of nodes that were down when they were removed, it keeps only the ids beyond the last 32.

**Test.** `ClusterCommandTest.NoneOfManyRemovedLeavesJoinsAgain`.
