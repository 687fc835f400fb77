# Two names of one expression were one group key

**Found by** the independent model-run test of query rewrites, and comparisons with MySQL during its fixes.

**Symptom.** `SELECT id a, id b FROM t GROUP BY 1, 2 WITH ROLLUP` had no NULL in its subtotals. And if `GROUP BY` listed
a computed column `n` of a merged derived table, and an alias was also named `n`, `HAVING n` read the column where MySQL
reads the alias.

**Cause.** The address of an expression node stood for the name that selected it, and two aliases share one node.

**Fix.** Each column of a `FROM` clause has an id, and the binder records the ids that `GROUP BY` names. Under `ROLLUP`,
the second name of a value gets a slot of its own, and so a key of its own.

**Where MySQL has no single answer.** With `NO_MERGE`, its `HAVING n` reads the column. We always follow its default
plan. With aliases instead of positions, `GROUP BY a, b WITH ROLLUP`, MySQL 8.4 prints a value for `b` in the very rows
that `HAVING b IS NULL` selects. We print NULL, as it does for positions.

**Test.** `tests/sql/answers/grouping_names.test`, `test_grouping_distinguishes_names_of_one_expression`, and the case
`having_alias` of `tests/differential/test_plan_dependence.py`.
