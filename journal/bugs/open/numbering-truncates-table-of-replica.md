# A replica's table is incomplete while its rows are numbered (open)

**Found by** the author of the binary log.

**Symptom.** If `ALTER TABLE` numbers rows for an `AUTO_INCREMENT` column, a reader of the replica sees an empty table, and then a part
of its rows, until the replica has caught up.

**Cause.** A replica would choose other numbers, so the log truncates the table and has its rows again. Filling another table and
renaming it would move the foreign keys of children, and would give other consumers the rows under another name.

**Test.** `test_replica_keeps_its_rows_while_they_are_numbered` is expected to fail.
