# A stale disk image served with a part of a job's batch

**Found by** a review of the [fix for reported batches](job-commits-leave-no-evidence.md), and reproduced in the simulator.

**Symptom.** Row expiration deleted rows and their global index entries. The leaves lost power before the master had a report, and one
returned alone with a stale disk image. It served, and kept index entries whose rows another pair had deleted.

**Cause.** Only the job thread knew the positions of the votes. A restarted leaf asks aggregators and witnesses, and notices the restart
of an aggregator, but not that of a job thread.

**Fix.** A partition sends a job thread its vote, and its confirmation of a commit, only once the witnesses have the position, as it
already did for leaves that resolve a transaction. After 1 s without them, the batch is aborted and the master runs it. A batch in a
single partition is lost whole, and runs again.

**Cost.** A batch in several partitions waits for one more sync, on the witnesses.

**Test.** `BackgroundWriterTest.AStaleDiskDoesNotServeWithAPartOfAnUnreportedBatch` failed without the fix.
