# A joined UPDATE read other versions of its rows than MySQL

**Found by** the independent model-run comparison of values with MySQL 8.4, and the test of clients.

**Symptom.** `SET s.quantity = s.quantity - l.units, s.previous_quantity = s.quantity` stored the new quantity twice.
`SET o.quantity = 3, i.total = o.quantity * o.price` read the old quantity.

**Cause.** In a join, MySQL updates only the first table of its plan at once, from left to right. The tables after it in
`FROM` read its new row. All other reads get old values.

**Fix.** The planner predicts the first table from the conditions. Where only the sizes of the tables decide in MySQL,
whose answer then changes as they grow, the first table of `FROM` is taken. A first attempt used the old row for every
table, which changed correct results. Another ignored secondary unique keys and `IN` lists behind an equality.

A derived table of one row comes first, and one with a larger `LIMIT` after the lookups of one key.

Other tables read the new row if every plan of MySQL updates it first: a constant unique key selects it, or outer and
straight joins leave no other first table. A guess that MySQL defers the update after a range scan was wrong. It does so
only if the primary key, the scanned index or a join condition has an assigned column.

**MySQL has no single answer** for an inner join, or if the statement changes a searched index: a hint that changes only
the plan changes the stored value. There the [rule](../../../../docs/guide/sql.md#evaluation-order) gives the old value, as the SQL standard does.

An assignment never reads one that is written after it, although it can in MySQL, also after `LEFT JOIN`. Commit c397ba5
followed MySQL there, and `SET w.balance = w.balance + o.total, o.total = 0` then lost the amount.

**Tests.** `write_order.test`, `joined_updates.test`, `outer_joined_updates.test` and `evaluation_order.test` in
`tests/sql/answers`. `tests/differential/test_plan_dependence.py` shows both answers of MySQL.
