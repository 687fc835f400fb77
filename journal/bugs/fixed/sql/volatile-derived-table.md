# A volatile derived table ran for each outer row

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `DELETE ... WHERE id NOT IN (SELECT id FROM (... ORDER BY RAND() LIMIT 5) kept)` kept 3 to 8 rows. With `@n
:= @n + 1` in the derived table it deleted the rows to keep, and an outer `WHERE` did not see the final `@n`.

**Cause.** Derived tables were streamed, and made their subquery nondeterministic. MySQL fills them once, in advance.

**Fix.** An uncorrelated volatile derived table is buffered if it is in a subquery, or assigns a variable that is read
outside it. Its rows then count against the aggregator's memory.

MySQL instead merges a simple view into any statement, and a simple derived table into a `SELECT`. A correlated subquery
of such a table got one `UUID()` for each of the table's rows, because the table was buffered or hashed, so an `INSERT`
stored the same token many times. Such a table is now computed for each lookup, with the subquery's conditions pushed into it.
That costs one call for each outer row. Substituting `UUID()` for its column would have kept the hash table, but gives
two references to one column different values.

With `NO_MERGE`, MySQL gives the other answer. The [rule](../../../../docs/guide/sql.md#evaluation-order) ignores that hint.

**Tests.** `evaluation_order.test` and `volatile_views.test` in `tests/sql/answers`, and
`tests/differential/test_plan_dependence.py`.
