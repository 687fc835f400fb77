# Some logged schema changes stop a MySQL replica (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** A MySQL 8.4 replica stops at each of these:

- `RENAME COLUMN` of a parent that was created after its child, or of two tables that reference each other.
- `DROP COLUMN c, ADD COLUMN c, ADD KEY k (c)`. After `DROP a, RENAME COLUMN b TO a, ADD UNIQUE k (a)`, the replica lacks the
  key without an error.
- `ADD c DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP` with a primary key on it.
- `RENAME TABLE` of a table together with its view.
- Two new `FULLTEXT` indexes in one statement.
- A definition that MySQL refuses, such as an `AUTO_INCREMENT` column that begins no index, one constraint name in two tables,
  or a row of over 65,535 bytes.

**Cause,** from reading the code. `schema_statements.cc` derives the statements from the definitions before and after a change.
It alters a child's key before its parent, omits an index whose text is unchanged, adds a computed column as nullable, and does
not check MySQL's limits.

**Test.** `test_replica_accepts_the_logged_change` in `tests/cluster/binary_log/test_mysql_replica.py` is expected to fail. It
covers the renamed column and the full-text indexes.
