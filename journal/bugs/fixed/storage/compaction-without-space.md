# A leaf without room for a compaction exited, was not demoted, or was never readmitted

**Found by** the fault scenario `disk-no-compaction-space`, which failed in 1 of 20 runs, and the independent
model-run test of replication and storage.

**Symptom.** The leaf logged `No space left` and then exited, or kept its primaries for 30 s. An idle leaf that had
been demoted stayed so after its disk was enlarged.

**Cause.** The failing compaction filled the disk, so a flush or the log could fail, which ends the node. And only
another compaction cleared the reported error: any that succeeded while none was pending did so within the 3 s that a
demotion takes, and an idle leaf ran none.

**Fix.** Compactions, loads and refills fail before they take a reserve of 32 MiB and one write buffer per shard. The
error now follows the free space: it lasts until the disk has had room for the failed compaction and a second reserve
for 2 s. A range deletion is also written at once, because an idle leaf kept a dropped table's space. The scenario had
accepted the exit, and requires the demotion again.

The reserve alone failed the scenario at once. After a second failed compaction, RocksDB's error recovery returns that
error from `Flush`, which ended the node. The monitor now hides these errors from RocksDB, which then retries each second.

One later run failed because the scenario first took all free space and then returned 60 MiB: a flush failed 13 ms after
the filler file's creation. It now never takes those bytes. The search for that cause also showed that the reserve was
checked only after 1 MiB of each file, although a compaction writes one for each partition. The count now spans files.

**Test.** `DiskSpaceTest`, `RowStoreTest.DeletedRangeFreesItsFilesWithoutALaterWrite` and
`test_history_keeps_the_promises[full-disks]`.
