# A dropped table kept its space on a half-full disk

**Found by** an independent model-run test of the storage engine.

**Symptom.** On disks of 500 MiB with 210 MiB of other rows, both leaves kept a table's rows 70 s after its `DROP TABLE`. Failed
loads and index builds kept their space in the same way.

**Cause.** Each file of level 0 also has the partitions' states, so it stays. The LSM engine could rewrite it only by merging all of
level 0 with the whole first level, which did not fit.

**Fix.** After a compaction has lacked space, the engine rewrites the runs of level 0 that have dead space, each in its own position
and the smallest first. The first attempt merged level 0 into the empty level above the first one. That failed, because the live
rows of level 0 alone did not fit either.

**Cost.** None on a disk with room.

**Test.** `LsmTreeTest.DeletedRangeOfLevel0IsReclaimedWithoutRoomForAMerge`. The model tests also passed with a temporary change that
rewrote runs at random.
