# STORED columns differ if MySQL copies a table because of its history (open)

**Found by** the author of [the fix for other changes](../fixed/replication/combined-changes-copy-table.md).

**Symptom.** MySQL computes a `STORED` column that depends on the time zone again, and Twinleaf keeps its values. So a replica or a
channel differs from its source without an error if the rows were written in another zone. The test shows the first of these cases,
and the others follow from the code:

- A column is added or dropped before a `VIRTUAL` one after 64 instant changes, which is InnoDB's limit.
- The table has had a full-text index, whose hidden column remains.
- A channel's source converts a MyISAM table to InnoDB, or runs `OPTIMIZE TABLE` on a table with a full-text index.
- An index with an expression has been renamed before, which has changed MySQL's order of the expressions.

A replica can also copy a table because the log drops and adds an index that the statement has kept. An independent model-run test found this
for indexes with expressions, when one gets the name of a dropped index, another letter case, or both a name and a visibility, or loses a column.
It also saw one unexplained copy, after a change that removed `AUTO_INCREMENT` and `NOT NULL` from a column.

By the code, such a copy also escapes [the check for repeated times](../fixed/replication/table-copy-moves-repeated-time.md).
That check also misses a value that a lower precision rounds up to the change of the offset, which MySQL then stores one hour later.

**Cause.** MySQL's choice depends on a state that neither the definition nor the binary log has. A logged time zone does not prove a
copy: MySQL also logs it for any change of a table with a `TIMESTAMP` or `NOW()` default. Logging `ALGORITHM=INSTANT` would stop replicas
whose values stay equal.

**Tests.** The cases with 64 row versions and with a reused index name in `tests/cluster/binary_log/test_known_differences.py` are expected to fail.
