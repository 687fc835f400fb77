# NOT NULL changed the STORED columns of a MySQL replica

**Found by** an independent model-run test of [the fix for other changes](rebuild-recomputes-stored-columns.md).

**Symptom.** After `ALTER TABLE ... MODIFY n INT NOT NULL`, a MySQL replica had other values in a `STORED` column that depends on the
time zone, and reported no error.

**Cause.** The logged statement had no strict SQL mode. MySQL then copies the table, and computes the column again, here in UTC.

**Fix.** From cluster version 6 on, such a statement has `STRICT_ALL_TABLES` if it converts no column. Twinleaf has already refused any `NULL`.

**Test.** `test_replica_keeps_a_stored_column_equal`.
