# A restored pair lost older rows after a change of the keys

**Found by** killing both leaves of a pair right after `ALTER TABLE ... ADD SHARD KEY`, on real processes with a log archive.

**Symptom.** After `FORCE`, 239 of 1,000 rows were missing, although they had been archived seconds before the change. A warning
named the table. The same warning appeared if the pair was lost 4 s after the job, when no row was missing.

**Cause.** The surviving pairs deleted their former rows before the archive had the lost pair's new ones. And the repair took
every forced copy that was in sync for a disk from before the job.

**Fix.** The job waits for the archive in its last reversible step, for at most 20 s, so that an outage of the storage stops no
schema change. If the lost interval starts after the job's end, the copy's own fence of the table decides whether it lacks rows.

**Limit.** A job that has stopped waiting can still lose such rows, with the warning. A pair that is lost within a second of the
job's end gets the warning although it has all rows.

**Test.** `PairRestoreTest.KeyChangeInTheLastSecondLosesNoEarlierRow` and `ArchivedKeyChangeIsNotReportedAsLost`.
