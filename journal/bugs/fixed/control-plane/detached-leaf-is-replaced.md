# RESTORE REDUNDANCY replaced a detached leaf

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** `ATTACH LEAF` then failed.

**Cause.** The command replaced every leaf that was down, as a detached one is.

**Fix.** It skips detached leaves.

**Test.** `ClusterCommandTest.RestoreRedundancyKeepsADetachedLeaf`.
