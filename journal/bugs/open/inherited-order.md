# A subquery or window lost an implied order (partly open)

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `SELECT ... FROM ordered_view WHERE id IN (SELECT ...) LIMIT 3` ignored the view's order. `ROW_NUMBER()
OVER ()` did not follow the query's `ORDER BY`.

**Cause.** The subquery became a join that could start with it, and the sort came after all windows.

**Fix.** Such a query inherits the sort keys of its derived table. If no window has keys and one depends on the order,
the rows are sorted first too.

**Open.** With `DISTINCT`, grouping or a key of a later table, the window still gets its rows in partition order. MySQL's order
there is that of its plan.

**Test.** `tests/sql/answers/evaluation_order.test`.
A case of `test_rows_are_evaluated_in_index_order` is expected to fail.
