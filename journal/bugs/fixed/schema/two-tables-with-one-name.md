# RENAME during RESTORE TABLE gave two tables one name

**Found by** an independent model-run test of backups and the log archive.

**Symptom.** Both statements succeeded, and one table vanished. Which one depended on the process. The test of the fix showed
that `DROP DATABASE` then left a table without a database, on which the aggregators terminated.

**Cause.** `RENAME` did not know the internal name under which `RESTORE TABLE` fills its table, and `Catalog::AddTable()`
overwrote the earlier entry.

**Fix.** `ReserveNames()` tests every name that any job adds, against internal names too. In a catalog that already has a
repeated name, the table with the higher id is decoded as `NAME#duplicate_ID`. It can be read, backed up, renamed and dropped.

**Cost.** None.

**Test.** `TheNameOfATableThatIsBeingRestoredIsTaken` and `TwoTablesWithOneNameAreBothUsable` in `StoredDefinitionTest`.
