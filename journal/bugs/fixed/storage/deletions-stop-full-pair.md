# DELETE on a nearly full pair stopped both leaves

**Found by** an independent model-run test of client histories, with disks of 300 MiB that only inserts had filled.

**Symptom.** Deletions from a table with an index on a column of 3 kB, or with a view that reads it, made a flush fail on both leaves.

**Cause.** `AdmitCommit` admitted deletions without a bound, although their keys and the entries of views take space.

**Fix.** While half of the reserve is used, a deletion gets error 1213 unless the thread's share of the free space has room for twice
its unflushed writes and 4 MiB. A checkpoint starts once those writes take a quarter of that share. `TRUNCATE` and `DROP` are still admitted.

**Cost.** In that state, each deletion makes a system call, and a large one can be refused.

**Limits.** A replica cannot refuse the deletions of its partner, so a leaf with less space than its partner can still exit.

**Test.** `FullDiskTest.DeletionsLeaveRoomForTheirFlush`.
