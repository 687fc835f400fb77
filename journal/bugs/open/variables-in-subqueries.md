# Subqueries and conditions missed the assignments of their statement (partly open)

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `(SELECT @id := parent ... WHERE id = alias)` never ran if its column was unused. A subquery before `@v :=
...` kept its first result. `WHERE @total < 25 ORDER BY id` ignored the running total of the select list.

**Cause.** A subquery node has no volatile property, its caching was decided before later assignments were bound, and
only assigning conditions were moved behind a sort.

**Fix.** Nondeterministic subqueries are kept. An assignment ends the caching of earlier subqueries that read its
variable. An outer alias of a variable is bound once for each run. Conditions that read an assigned variable follow the
primary key's order.

**Open.** With the order of a secondary index, the condition runs first. MySQL does that only if it sorts, and following every
index lost rows there.

**Test.** `tests/sql/answers/evaluation_order.test`.
A case of `test_rows_are_evaluated_in_index_order` is expected to fail.
