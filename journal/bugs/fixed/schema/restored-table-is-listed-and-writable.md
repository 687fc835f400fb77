# The table that a restore filled was listed and writable

**Found by** an independent model-run test of the operator's tools.

**Symptom.** During `RESTORE TABLE`, `SHOW TABLES` listed the target with a trailing space. A row that a client wrote under that name
was overwritten by the backup's, and a unique key could get one value twice. The database of `RESTORE DATABASE` accepted writes
likewise. A `mysqldump` of that time exited with 0, but its reload stopped at that name with error 1103.

**Cause.** The virtual tables hid internal databases, but not internal tables, and only schema changes refused internal names.

**Fix.** The virtual tables omit internal tables, and a data statement that names one, or an internal database, gets error 1146.

**Test.** `ATableThatIsBeingRestoredIsNotListed` and `ATableThatIsBeingRestoredAcceptsNoStatement` in `StoredDefinitionTest`.
