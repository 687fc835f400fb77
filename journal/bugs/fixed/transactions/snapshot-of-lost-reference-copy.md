# A snapshot chose a reference table's copy on a failed leaf

**Found by** the independent model-run check of client histories, from the code.

**Symptom.** After a failover, an older REPEATABLE READ transaction could get error 1213 from a read of a reference table,
although its snapshot had other copies.

**Cause.** The choice checked the partition's present primary, and not the leaf that had the snapshot.

**Fix.** It skips the partitions whose snapshot is on a leaf that is down or has lost its link since the pin.

**Test.** `SnapshotTest.ChosenPartitionHasSurvivedSinceThePin`.
