# A joined UPDATE read the values that it had just assigned

**Found by:** the independent model-run comparison of values with MySQL 8.4.

**Symptom:** `SET s.quantity = s.quantity - l.units, s.previous_quantity = s.quantity` stored the new quantity
twice.

**Cause:** Assignments always went from left to right. In a join, MySQL does that only for the first table of
its plan.

**Fix:** The assignments of the other tables read the old row. The planner predicts the first table from the
conditions, as it has no statistics. A first attempt used the old row for every table, and an independent test
showed that it changed correct results. Another found that the prediction ignored secondary unique keys and `IN`
lists behind an equality. Where only the sizes of the tables decide in MySQL, the first table of `FROM` is taken.

**Test:** `tests/sql/answers/write_order.test` and `joined_updates.test`.
