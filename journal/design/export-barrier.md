# What waits for the log archive

**Problem.** A pair that is restored from the archive loses its last second, or more during an outage of the storage. That is
acceptable for the writes of that time. But some operations of that time can damage older rows. The first plan made all schema steps,
loads, sequence claims and row moves wait for the archive. Each wait costs about a second, and blocks for a whole outage.

| Operation | Danger without a wait | Choice |
|---|---|---|
| A change of the primary key or shard key | The surviving pairs delete the former rows that the lost pair needs | It waits without a limit in its last reversible step |
| Other schema steps | None: the repair repeats rewrites and completes indexes | No wait |
| A load or a restore | It is cut, which is reported | It waits before and after its decision, for at most 3 s each |
| A row move | The deletion survives and the insertion does not | No wait. Key change records restore the row, and `REPLACE` now writes them too while there is an archive |
| A sequence claim | A value is generated twice | No wait. The repair skips to the next stripe of an allocator that has lost nothing |

**Rejected for key changes.** A wait of at most 20 s came first, and lost rows after a longer outage. Ending the job and keeping only
the former rows is not enough either: if the lost pair has updated a row's new shard key, no surviving node knows where that row
went, because move records are written only while a copy is stale. A job that has not passed its barrier is simply rolled back.

## What the log does not replace

The plan was to delete two older mechanisms once the log had typed records. Both stay.

**Key change records.** With the records of row moves switched off, seven tests fail. In `ForcedRecoveryTest`, they are
`OlderRowsSurviveUpdatesOfTheirShardKey`, `OlderRowsSurviveAReplaceWithAnotherShardKey`, `KeyChangeRecordsSurviveALongOutage`,
`MovedRowsSurviveAnOldDiskWithinTheRetentionAndAreReportedAfterIt`, `NearlyFullDisksGetKeyChangeRecordsOnlyInAnOutage` and
`CopyThatWasDroppedDuringARepairIsRepairedAgain`. The seventh, `PairRestoreTest.MovesAndGeneratedValuesOfTheLastSecondHarmNoEarlierRow`,
has an archive. No replay from the survivors' logs was built, because those logs lack what it needs. The source partition logs only the
deletion, not the moved row. And the records are kept for a day or a whole outage, while a busy log is kept for minutes.

**The backup's change capture** records the keys of changed rows in the partition itself, so it migrates and fails over with the rows.
Without an archive, the log cannot do that. Its default retention covers minutes under a heavy load, a backup of a full leaf takes
about 8 minutes, and a copy that a migration has created has no earlier log. Sorted index builds use the same mechanism, so removing
it from backups would delete almost no code. This was not tried.

A gap in the archive renews the base copies but starts no backup, because only the operator can name its databases and location.

## Independent check

A model-run review that had not written this page found that the loss of the last second cannot be repaired: those writes were only on
the two lost disks. Preventing it would make every commit wait for the archive's storage, and stop all writes during its outages.
`PairRestoreTest.KeepsTheWritesOfTheLastSecond` shows the loss as an expected failure.
