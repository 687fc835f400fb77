# The uses of one subquery chose different tied rows

**Found by** an independent model-run test of queries and plans.

**Symptom.** `HAVING v = 'open'` returned rows with `v = 'done'`, and two references to a common table differed, for a
subquery with ties in `ORDER BY ... LIMIT 1`.

**Cause.** Each use got its own plan, a hash table or index lookups, and those resolve ties differently.

**Fix.** `BreakLimitTies` gives such a block an order without ties, if the statement uses it several times. The added
keys follow the index that has the order.

**Cost.** A repeated subquery with a join or grouping sorts by its outputs too.

**Test.** `tests/sql/answers/repeated_subqueries.test`.
