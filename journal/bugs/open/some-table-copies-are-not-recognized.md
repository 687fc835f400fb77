# STORED columns differ after some changes for which MySQL copies a table (open)

**Found by** the author of [the fix for other changes](../fixed/replication/rebuild-recomputes-stored-columns.md), and an independent
model-run test of that fix.

**Symptom.** MySQL computes a `STORED` column that depends on the time zone again, and Twinleaf keeps its values. So a replica or a
channel differs from its source without an error if the rows were written in another zone. The known changes are these:

- One that moves a generated column.
- One that drops a `VIRTUAL` column and adds an ordinary one, or drops a column and adds an index on an expression.
- For a channel only, one that makes a column `NOT NULL` in a session without a strict SQL mode.

**Cause.** `NeedsTableCopy()` repeats MySQL's rules by hand, and lacks these.

**Tests.** `test_replica_keeps_a_stored_column_equal` and `test_channel_keeps_a_stored_column_equal` in
`tests/cluster/binary_log/test_known_differences.py` are expected to fail.
