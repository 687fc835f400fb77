# The result of an UPDATE of a unique key depended on the shard key

**Found by:** the independent model-run comparison of values with MySQL 8.4.

**Symptom:** `SET position = position - 1` gave error 1062, or skipped rows with `IGNORE`.

**Cause:** Unique keys are checked row by row, and rows were written in the order of their partitions.

**Fix:** Without `ORDER BY`, the rows are sorted by the changed key if the statement searches it, and
otherwise by the primary key. That costs a sort.

**Test:** `tests/sql/answers/write_order.test`.
