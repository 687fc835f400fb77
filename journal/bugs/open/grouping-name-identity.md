# Two names of one node are one group key (open)

**Found by** the independent model-run test of query rewrites, and comparisons with MySQL during its fixes.

**Symptom.** `SELECT id a, id b FROM t GROUP BY a, b WITH ROLLUP` has no NULL in its subtotals. And if `GROUP BY` lists
a computed column `n` of a merged derived table, and an alias is also named `n`, `HAVING n` reads the column where MySQL
reads the alias.

**Cause.** A bound expression does not record the name that selected it. Both aliases share the column's node, as do
two aliases of one computed column of an inner derived table.

**Status.** Open. Node identity repairs the [common](../fixed/sql/rollup-equal-keys.md) [forms](../fixed/sql/having-equal-column.md). A
separate node for each alias would hide from `HAVING` which column `GROUP BY` lists, so group keys need names.

**Test.** `test_grouping_distinguishes_names_of_one_expression` in
`tests/differential/test_known_differences.py`, expected to fail.
