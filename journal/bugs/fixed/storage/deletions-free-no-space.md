# DELETE freed no space on a nearly full pair

**Found by** an independent model-run test of client histories, with disks of 300 MiB that only inserts had filled.

**Symptom.** After all rows were deleted, the pair still refused inserts. With `log_bin` on, it also refused deletions after about
50,000 rows, because level 0 had 36 runs.

**Cause.** A compaction frees its inputs only at its end, and a merge of level 0 rewrites most of the next level, so its output did not
fit. The last deletions also stayed in the memtable, because no other writes filled it.

**Fix.** After a compaction of the LSM engine has lacked space, tables with many deletions are merged in parts that overlap one table of the
next level. Each further failure selects another candidate. While half of the reserve is used, deletions are flushed after 2 s.

**Cost.** Parts rewrite more bytes than one merge does. They end once the rest fits outside the reserve.

**Limits.** See the [remaining bug](../../open/deletions-lack-room-for-merge.md).

**Test.** `FullLsmTreeTest.DeletedRowsAreReclaimedWithoutRoomForAWholeMerge`. The model tests of the row store also passed with six seeds
in a build that merged only in parts. `LowReserveLsmStoreTest` covers the early flush.
