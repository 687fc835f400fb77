# A joined UPDATE read other versions of its rows than MySQL (partly open)

**Found by** the independent model-run comparison of values with MySQL 8.4, and the test of clients.

**Symptom.** `SET s.quantity = s.quantity - l.units, s.previous_quantity = s.quantity` stored the new quantity twice.
`SET o.quantity = 3, i.total = o.quantity * o.price` read the old quantity.

**Cause.** In a join, MySQL updates only the first table of its plan at once, from left to right. The tables after it in
`FROM` read its new row. All other reads get old values.

**Fix.** The planner predicts the first table from the conditions. Where only the sizes of the tables decide in MySQL,
whose answer then changes as they grow, the first table of `FROM` is taken. A first attempt used the old row for every
table, which changed correct results. Another ignored secondary unique keys and `IN` lists behind an equality.

A derived table of one row comes first, and one with a larger `LIMIT` after the lookups of one key.

**Open.** Other tables read the new row only if a constant unique key selects it, and its assignments are written first.
MySQL also does so after `LEFT JOIN` and in either written order. Commit c397ba5 followed the prediction everywhere, and
an independent test showed `SET w.balance = w.balance + o.total, o.total = 0` losing the amount where MySQL keeps it.

**Test.** `write_order.test`, `joined_updates.test` and `evaluation_order.test` in `tests/sql/answers`;
`tests/differential/test_plan_dependence.py`. A case of `test_write_stores_the_value_of_mysql` is expected to fail.
