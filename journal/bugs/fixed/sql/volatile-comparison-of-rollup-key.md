# A row comparison with `RAND()` could not read a `ROLLUP` key or a computed group key

**Found by** an independent model-run review of the fix for [random subqueries](random-subquery-fields.md). No release had this bug.

**Symptom.** `(k + RAND(), 1) > (5, 0)` gave 1235 in a query with `GROUP BY k WITH ROLLUP`. With the alias of a computed group key, it gave 1055.

**Cause.** The comparison becomes a subquery, so that it evaluates each field once, and no subquery could read such keys.

**Fix.** `RollupBinder` substitutes the keys in a copy of that subquery, and the grouping check knows its fields. Changing the subquery in place
was tried, and gave wrong sums if an aggregate used its alias. Omitting the subquery would have evaluated the fields several times again.

**Cost.** None.

**Test.** `tests/sql/answers/repeated_subqueries.test`.
