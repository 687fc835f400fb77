# A subquery or window lost an implied order

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `SELECT ... FROM ordered_view WHERE id IN (SELECT ...) LIMIT 3` ignored the view's order. `ROW_NUMBER()
OVER ()` did not follow the query's `ORDER BY`.

**Cause.** The subquery became a join that could start with it, and the sort came after all windows.

**Fix.** Such a query inherits the sort keys of its derived table. If no window has keys and one depends on the order,
the rows are sorted first too.

That includes `DISTINCT` and the keys of later tables. With grouping, the groups are sorted by their keys.

**MySQL has no single answer** in those three cases. It numbers the rows in that order if it reads an index for the clause,
and otherwise in the order of its scan. The [rule](../../../../docs/guide/sql.md#evaluation-order) takes the first answer, which does not depend on the partitions.
Sorting groups by `ORDER BY` looked more useful, but MySQL numbers `GROUP BY k ORDER BY k DESC` downward even with an index.

**Tests.** `evaluation_order.test` and `index_order.test` in `tests/sql/answers`. `tests/differential/test_plan_dependence.py`
shows both answers of MySQL.
