# References to a common table chose different texts or tied rows

**Found by** a review of the [design of common tables](../../../design/common-tables.md).

**Symptom.** With the values `'oak'` and `'OAK'`, a reference that read an index and one that read the table returned different
texts for one group, also from `DISTINCT`, `MIN` and `GROUP_CONCAT(DISTINCT ...)`. A block with a very large `LIMIT` ran again for
each reference. An expression of `ORDER BY` computed the alias of `RAND()` again, as MySQL does.

**Cause.** A group kept the text of its first row, which depends on the plan. The buffer of a shared block was dropped when it
grew, although it can spill by now.

**Fix.** In a common table with several references, group keys, `DISTINCT`, `MIN` and `MAX` return the equal text with the lowest
bytes. The key is replaced after the grouping, so each reference keeps its conditions. A block with such a list runs once. The
buffer spills. The volatile outputs that `ORDER BY` uses are computed before its keys.

**Cost.** Such a block has one more aggregate for each text key, and no longer reads a materialized view if it has one.

**Test.** `tests/sql/answers/common_tables.test`, `tests/sql/answers/repeated_subqueries.test` and
`SpillingTest.LargeCommonTableWithTiedRowsRunsOnce`.
