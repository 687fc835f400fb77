# A leaf that refused service delayed transactions on other pairs

**Found by:** the independent model-run check of client histories.

**Symptom:** While the only running leaf of a pair had an old disk, each REPEATABLE READ transaction elsewhere
took 5 s.

**Cause:** The router ignored the refusal in the map, so snapshots waited for those partitions as for moving
ones.

**Fix:** They count as unavailable, and their own statements fail fast.

**Test:** `SnapshotTest.PartitionThatRefusesServiceDelaysNoSnapshot`.
