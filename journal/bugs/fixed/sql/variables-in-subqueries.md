# Subqueries and conditions missed the assignments of their statement

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `(SELECT @id := parent ... WHERE id = alias)` never ran if its column was unused. A subquery before `@v :=
...` kept its first result. `WHERE @total < 25 ORDER BY id` ignored the running total of the select list.

**Cause.** A subquery node has no volatile property, its caching was decided before later assignments were bound, and
only assigning conditions were moved behind a sort.

**Fix.** Nondeterministic subqueries are kept. An assignment ends the caching of earlier subqueries that read its
variable. An outer alias of a variable is bound once for each run. Conditions that read an assigned variable follow the
primary key's order.

They also follow an index that `FORCE INDEX` names, because the statement then fixes MySQL's plan.

**MySQL has no single answer** for any other index. On 20 rows, `SELECT @n := @n + 1 FROM u WHERE @n < 3 ORDER BY k`
returns 3 rows, but 20 with `IGNORE INDEX (k)` or with one more column in the select list. Following every index lost rows
that MySQL returns. So the [rule](../../../../docs/guide/sql.md#evaluation-order) is that the condition runs first.

**Tests.** `evaluation_order.test` and `index_order.test` in `tests/sql/answers`. `tests/differential/test_plan_dependence.py`
shows both answers of MySQL.
