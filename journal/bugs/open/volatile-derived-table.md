# A volatile derived table ran for each outer row (partly open)

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `DELETE ... WHERE id NOT IN (SELECT id FROM (... ORDER BY RAND() LIMIT 5) kept)` kept 3 to 8 rows. With `@n
:= @n + 1` in the derived table it deleted the rows to keep, and an outer `WHERE` did not see the final `@n`.

**Cause.** Derived tables were streamed, and made their subquery nondeterministic. MySQL fills them once, in advance.

**Fix.** An uncorrelated volatile derived table is buffered if it is in a subquery, or assigns a variable that is read
outside it. Its rows then count against the aggregator's memory.

Tables that MySQL merges into a `SELECT` are not buffered.

**Open.** A correlated subquery of a view with `UUID()` or `RAND()` gets one value for each row of the view. MySQL can
compute one for each lookup.

**Test.** `tests/sql/answers/evaluation_order.test`. `test_view_computes_a_uuid_for_each_lookup` is expected to fail.
