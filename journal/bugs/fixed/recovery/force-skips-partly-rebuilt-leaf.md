# FORCE took a partly rebuilt leaf for the lost disk that it had replaced

**Found by** an independent model-run test of the [fix for leaves under removal](force-skips-leaf-under-removal.md), on real processes.

**Symptom.** Leaf b returned with an empty disk, and had rebuilt three of its four partitions when `REMOVE LEAF 'a', 'b'` began. Then b
crashed, and a was lost. `REMOVE LEAF 'a' FORCE` continued from empty copies, and 202 of 400 rows remained. With the fix it asks for b, and
354 remain: only the partition that b had not rebuilt loses its rows.

**Cause.** The map lists the former disk of b under the same name until the rebuild ends. `IsDiskReplaced` took either of the two
nodes for the predecessor of the other.

**Fix.** If both are down during their removal, neither counts as lost unless the command names them.

**Test.** `OperationsTest.ForceWaitsForAPartlyRebuiltLeafThatCrashedDuringItsRemoval` failed without the fix.
