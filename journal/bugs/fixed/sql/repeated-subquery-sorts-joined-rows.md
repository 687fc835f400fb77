# A repeated subquery sorted the rows of a joined JSON_TABLE

**Found by** an independent model-run test of tools and queries, before the release.

**Symptom.** `(SELECT j.n FROM orders o, JSON_TABLE(o.amounts, ...) j WHERE o.id = c.id LIMIT 1)` returned the lowest element
instead of the first once `ORDER BY` used its alias. So did a joined `UNION ALL`, and a filtered derived table with a window.

**Cause.** The ties of a repeated subquery were broken by its outputs, unless such a source was the only one.

**Fix.** The keys then identify only the rows of the other sources. The sort is stable, so it keeps the order of that source.

**Cost.** None measured.

**Test.** `tests/sql/answers/repeated_subqueries.test`.
