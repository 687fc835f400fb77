# STORED columns differed after combined changes for which MySQL copies a table

**Found by** the author of [the fix for other changes](rebuild-recomputes-stored-columns.md), an independent model-run test of that
fix, and a comparison of generated `ALTER TABLE` statements with MySQL 8.4.

**Symptom.** MySQL computed a `STORED` column that depends on the time zone again, and Twinleaf kept its values. So a replica or a
channel differed from its source without an error.

**Cause.** `NeedsTableCopy()` looked at each column by itself. InnoDB also declines these changes:

- One that adds, drops or shifts a `VIRTUAL` column or an indexed expression, beside almost any other clause.
- A rebuild of a table with a full-text index, which includes `ADD COLUMN` and `FORCE`.
- The loss of a unique key that stands in for the primary key.
- `NOT NULL` without a strict SQL mode.

The binary log also had a renamed or hidden index as `DROP` and `ADD`, for which a replica can copy the table.

**Fix.** `InnodbChange` has these rules. For a table with such a `STORED` column, the log has `RENAME KEY` and `ALTER INDEX`.

**Cost.** These changes rewrite the rows of such a table, and round a `DOUBLE(M,D)` whose D they lower, as in MySQL.
Copies that [depend on a table's history](../../open/some-table-copies-are-not-recognized.md) still differ.

**Tests.** `tests/cluster/binary_log/test_table_copies.py` runs seeded changes in both directions.
