# A subquery or window lost an implied order

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `SELECT ... FROM ordered_view WHERE id IN (SELECT ...) LIMIT 3` ignored the view's order. `ROW_NUMBER()
OVER ()` did not follow the query's `ORDER BY`.

**Cause.** The subquery became a join that could start with it, and the sort came after all windows.

**Fix.** Such a query inherits the sort keys of its derived table. If no window has keys and one depends on the order,
the rows are sorted first too.

**Test.** `tests/sql/answers/evaluation_order.test`.
