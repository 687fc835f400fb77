# A restored pair lost older rows after a change of the keys

**Found by** killing both leaves of a pair right after `ALTER TABLE ... ADD SHARD KEY`, on real processes with a log archive.

**Symptom.** After `FORCE`, 239 of 1,000 rows were missing, although they had been archived seconds before the change. A warning
named the table. The same warning appeared if the pair was lost 4 s after the job, when no row was missing.

**Cause.** The surviving pairs deleted their former rows before the archive had the lost pair's new ones. And the repair took
every forced copy that was in sync for a disk from before the job.

**First fix.** The job waited for the archive for at most 20 s. So a longer outage of the storage still lost rows, and a pair that
was lost within a second of the job's end still got the false warning.

**Fix.** The job [waits without a limit](../../../design/export-barrier.md) in its last reversible step, and stores the timestamp
that the archive has reached. The repair takes a partition that has closed this timestamp as complete. Two other operations had the same
cause: a `REPLACE` that moved a row left no key change record, and an acknowledged load could lose the pair's rows.

**Test.** `PairRestoreTest.KeyChangeDuringALongOutageOfTheBucketLosesNoEarlierRow`, `KeyChangeInTheLastSecondLosesNoEarlierRow`,
`MovesAndGeneratedValuesOfTheLastSecondHarmNoEarlierRow` and `LoadInTheLastSecondIsWhole`.
