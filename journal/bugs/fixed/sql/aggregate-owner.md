# An aggregate in a subquery was computed in the wrong query

**Found by** the independent model-run test of query rewrites.

**Symptom.** `WITH p AS (SELECT 0.2 rate) SELECT (SELECT MAX(rate * o.total) FROM p) FROM orders o` returned one row
of three. Similar statements gave wrong sums, or errors 1140 and 1242.

**Cause.** `FindAggregateOwner` chose the query by the slots of the arguments. A constant column of a merged view has
no slot, an alias has those of its expression, and the `ORDER BY` of `GROUP_CONCAT` was ignored.

**Fix.** Each scope counts the column names that resolve in it. The owner is the innermost scope whose count changes
while the aggregate is bound. So an aggregate of only an outer constant column now belongs to the outer query, as in
MySQL, which can be error 1140. An aggregate of an outer alias stays in the subquery, unless its clause allows none. The
first fix lacked that exception and gave error 1111, as the independent model-run test of the fix found. It also
changed the answer of views, in which MySQL gives such an aggregate to the outer query; they keep that rule.

**Test.** `tests/sql/answers/merged_columns.test`.
