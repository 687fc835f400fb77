# Locking reads and schema jobs reported a full disk with undocumented errors

**Found by** an independent model-run test of client histories, on leaves with disks of 300 MiB.

**Symptom.** `CREATE TABLE ... SELECT` of 165 MB got error 1041 instead of 1114, so the message blamed the memory limit. A job that added
a `STORED` column got error 1114 instead of 1030.

**Cause.** After a failed spill, a leaf continues in memory. It reported the spill's error if the writes then exceeded the memory, but not
if the output did. A job passed on the error of a batch's commit, which can find the lack of space before the job's own check does.

**Fix.** `WriteContext::FlushOutputIfFull` returns the error of the failed spill. `JobRunner::RunTaskSlice` converts error 1114 to 1030.

**Cost.** None. Such a read [can still get error 1041 or 1197](../../open/unspilled-locking-read-hides-full-disk.md) from a later check.

**Tests.** `SpillingTest.LockingReadThatCannotSpillReportsTheFullDisk` and `FullDiskTest.SchemaChangeFailsIfTheCommitOfABatchDoesNotFit`.
