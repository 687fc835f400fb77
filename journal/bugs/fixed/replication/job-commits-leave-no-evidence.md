# The commits of job threads left no evidence

**Found by** independent model-run tests of the witnesses and of the log archive.

**Symptom.** Both leaves of a pair crashed during `ALTER TABLE ... MODIFY`, and one returned with a disk image that was a few seconds
old. It served, the job succeeded, and up to a quarter of the rows had `NULL` in place of their value. With 0.3 s of clock skew,
`RESTORE ... UNTIL` could show the new type with some values unconverted.

**Cause.** A restarted leaf compares its log with the positions that the aggregators have seen, and a publication is ordered by the
master's clock. Job threads on the leaves commit the batches, and reported neither positions nor timestamps with their cursors.

**Fix.** Every report of a task carries the worker's highest timestamp and log positions, and the caller's coordinator observes them
before it uses the progress. Polling the job threads would prove nothing, because they die with the leaf whose disk is in doubt.

**Cost.** A report grows by a few bytes for each partition. Release 0.4.0 ignores the fields.

**Test.** `BackgroundWriterTest.AStaleDiskWithoutTheBatchesOfAJobThreadDoesNotServe`.
