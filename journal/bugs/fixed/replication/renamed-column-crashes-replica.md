# A renamed column of a unique key crashed a MySQL replica

**Found by** a comparison of generated `ALTER TABLE` statements with a MySQL 8.4 replica.

**Symptom.** A table had no primary key, and two unique keys of `NOT NULL` columns. After `RENAME COLUMN` of the first key's column,
the replica's server ended at the next read of the table.

**Cause.** The text of the key had changed, so the binary log dropped and added it. MySQL stores the rows in the first such key, and does
not handle that statement correctly.

**Fix.** For a table without a primary key, the log has no clause for an index whose columns only get other names.

**Cost.** None.

**Test.** `test_replica_keeps_a_unique_key_that_stands_in_for_the_primary_key`.
