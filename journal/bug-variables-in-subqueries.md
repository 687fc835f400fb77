# Subqueries and conditions missed the assignments of their statement

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `(SELECT @id := parent ... WHERE id = alias)` never ran if its column was unused. A subquery before `@v :=
...` kept its first result. `WHERE @total < 25 ORDER BY id` ignored the running total of the select list.

**Cause.** A subquery node has no volatile property, its caching was decided before later assignments were bound, and
only assigning conditions were moved behind a sort.

**Fix.** Nondeterministic subqueries are kept. An assignment ends the caching of earlier subqueries that read its
variable. An outer alias of a variable is bound once for each run. Conditions that read an assigned variable follow the
primary key's order.

**Test.** `tests/sql/answers/evaluation_order.test`.
