# The archive's storage delays recoveries and key changes (open)

**Found by** the authors of the [stream hints](../fixed/archive/inventory-of-many-streams.md) and the [export barrier](../../design/export-barrier.md).

**Symptom.** The recovery of a lost pair waits for streams that have none of its records. A change of a primary key or shard key waits for as
long as the storage is unavailable.

**Cause.** Restores and standbys do not use the hints. A key change that ended before its rows were archived would lose them together with a pair.

**Tests.** `RecoveryReadsOnlyTheStreamsOfItsPartitions` and `KeyChangeEndsWhileTheBucketIsUnreachable` of `PairRestoreTest` are expected to fail.
