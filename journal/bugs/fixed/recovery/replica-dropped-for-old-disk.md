# The master dropped the only current copy for a leaf with an old disk

**Found by** the simulator, in 1 of 600 seeds.

**Symptom.** Both leaves failed. One returned with an old disk and could not reach the master. Its partitions refused
service until `FORCE`, also after the intact partner had returned.

**Cause.** The master drops a failed replica for a primary that only other nodes reach. Their probes had reached the new
boot, while the map named the old one.

**Fix.** A probe counts as answered only by the boot that the map names.

**Test.** `RestartTest.MasterDropsNoReplicaForARestartedPrimaryThatItDoesNotHear`.
