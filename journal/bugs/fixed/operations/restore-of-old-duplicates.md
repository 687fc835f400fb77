# A backup with duplicates from an earlier release could not be restored

**Found by** the independent model-run test of upgrades, backup and restore.

**Symptom.** After a `FORCE` in commit fbb7d93 had damaged a unique key, it took a duplicate. `BACKUP` succeeded, and
`RESTORE` got error 1062.

**Cause.** The merge of the sorted runs failed the whole job at the first repeated key. All runs of a restore also had the
id 0, so two blocks that began with the repeated key replaced each other, and the job failed with a wrong entry count.

**Fix.** The restore repeats its job without the violated index, and publishes that with `has_duplicates`. Rows that repeat
a primary key get a hidden key. Each run has its own id. `BACKUP` accepts a table with duplicates now, since it can be
restored. See [the design](../../../design/table-validator.md).

**Tests.** `RestoredConstraintTest.RepeatedUniqueValuesAreRestoredAndReported` and `RowsWithOnePrimaryKeyGetAHiddenKey`.
