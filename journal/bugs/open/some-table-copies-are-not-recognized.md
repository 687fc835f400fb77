# STORED columns differ if MySQL copies a table because of its history (open)

**Found by** the author of [the fix for other changes](../fixed/replication/combined-changes-copy-table.md).

**Symptom.** MySQL computes a `STORED` column that depends on the time zone again, and Twinleaf keeps its values. So a replica or a
channel differs from its source without an error if the rows were written in another zone. The test shows the first of these cases,
and the others follow from the code:

- A column is added or dropped before a `VIRTUAL` one after 64 instant changes, which is InnoDB's limit.
- The table has had a full-text index, whose hidden column remains.
- A channel's source converts a MyISAM table to InnoDB, or runs `OPTIMIZE TABLE` on a table with a full-text index.

By the code, such a copy also escapes [the check for repeated times](../fixed/replication/table-copy-moves-repeated-time.md).

**Cause.** MySQL's choice depends on a state that neither the definition nor the binary log has. A logged time zone does not prove a
copy: MySQL also logs it for any change of a table with a `TIMESTAMP` or `NOW()` default. Logging `ALGORITHM=INSTANT` would stop replicas
whose values stay equal.

**Tests.** The cases with 64 row versions in `tests/cluster/binary_log/test_known_differences.py` are expected to fail.
