# A pair with a low disk reserve refused the statements that free its space

**Found by** an independent model-run test of the [fix for large commits](large-commits-fill-disk.md), before its release.

**Symptom.** Once both leaves of a pair had used half of their reserve:

- With `log_bin` on, `DROP TABLE`, `DROP DATABASE`, `BACKUP` and other schema changes got error 1213 after 10 s.
- A `DELETE` from a table with a materialized view got error 1213, whose text said that the leaf accepts only deletions.
- A large `LOAD DATA` that had reached its commit repeated that step without end, and `DROP TABLE` waited for it.

**Cause.** `AdmitCommit` refused every commit with a value. A schema change stores a record in the change log, a deletion adds an entry to the
log of each view, and a load stores its outcome.

**Fix.** A small commit is admitted if its only values are such records or sequence allocators. A view's entry counts as one only beside a deletion.

**Cost.** These records can take the second half of the reserve. The keys of a commit are examined only while the reserve is low.

**Limits.** In that state, merges and builds of materialized views wait for space, and `CREATE MATERIALIZED VIEW`
[fails](view-build-waits-for-space.md). Queries stay exact.

**Tests.** `FullDiskTest.PairWithoutHalfOfItsReserveLogsSchemaChanges`, `FullDiskTest.PairWithoutHalfOfItsReserveDeletesRowsOfAMaterializedView`
and `FullDiskTest.LoadEndsIfHalfOfTheReserveIsUsedBeforeItsCommit`.
