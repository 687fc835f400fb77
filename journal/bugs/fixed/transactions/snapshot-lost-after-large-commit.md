# A failover ended the snapshots that began during a large commit

**Found by** an independent model-run test of transactions and locks.

**Symptom.** REPEATABLE READ transactions began while a commit of over 8 MiB was applied to another table. After a leaf was
killed, all five got error 1213 for their next read.

**Cause.** Such a snapshot needs the large commit, but not the small ones that were applied between its parts. No snapshot of the
row store has that state, so it needs the commit's write set. Only the primary had one, and a replica's history dropped the state.

**Fix.** With each applied part, a copy keeps a snapshot of the row store that still has the staged rows. `StagedWriteSets` turns
that into the write set. Spilled runs are searched in place, and an unspilled batch is read when a reader first needs it. Keeping
the parts in memory was rejected, because a spilled commit has no size limit.

**Cost.** One snapshot of the row store for each part of 1 MiB, while the cluster clock runs. After a failover, the first such read
of an unspilled commit blocks its thread for up to 64 MiB, as the recovery of a prepared commit does.

**Test.** `LargeCommitFailoverTest`, for a spilled and an unspilled commit.
