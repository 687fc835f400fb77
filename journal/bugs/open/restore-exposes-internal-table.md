# The table that a restore fills is visible and writable (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** During `RESTORE TABLE`, `SHOW TABLES` lists the target with a trailing space. A row that a client writes under that
name is overwritten by the backup's, and a unique key can get one value twice. The database of `RESTORE DATABASE` accepts writes
likewise. A `mysqldump` of that time exits with 0, but its reload stops at that name with error 1103. A dump during
`CREATE TABLE ... SELECT` has the table `#create_HEX`.

**Cause,** from reading the code. The virtual tables hide internal databases, but not internal tables. Only
`ChangeBuilder::GetDatabase` refuses internal names, and data statements do not. The ingestion of a restore assumes an empty
table.

**Test.** No test shows this bug yet.
