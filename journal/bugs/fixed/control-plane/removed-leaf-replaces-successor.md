# A removed leaf replaced a new machine with its name

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** During a rolling restart, the partitions moved back to machines that were about to be erased.

**Cause.** A removed node could join again if a node with its name was down. That is meant for a machine that was
started with an empty data directory by mistake.

**Fix.** It also needs that node's address.

**Test.** `ClusterCommandTest.RemovedLeafDoesNotReplaceAnotherMachineWithItsName`.
