# A joined UPDATE read the values that it had just assigned

**Found by:** the independent model-run comparison of values with MySQL 8.4.

**Symptom:** `SET s.quantity = s.quantity - l.units, s.previous_quantity = s.quantity` stored the new quantity
twice.

**Cause:** Assignments went from left to right, which is MySQL's rule only for one table.

**Fix:** In a join, they all read the old row.

**Test:** `tests/sql/answers/write_order.test`.
