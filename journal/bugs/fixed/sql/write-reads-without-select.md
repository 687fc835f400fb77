# An UPDATE or DELETE read tables without SELECT

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** `UPDATE (SELECT 1) d LEFT JOIN (own JOIN salaries ON (@copy := amount)) ON TRUE SET ...` copied a table on which the account
had only `INSERT`. The same shape stored a row with a NULL primary key if the join had no match.

**Cause.** `PlanModify` took a statement with one source for a statement with one table, and erased all its `SELECT` uses. But an outer join
is one source, and a merged derived table without `FROM` is none. The executor then also wrote the NULL-extended row.

**Fix.** A statement has no joins only if its single source is a stored table. Only the `SELECT` use of that table is erased, so a joined
view keeps its use.

**Cost.** Such statements need `SELECT` on their tables.

**Test.** `PrivilegeTest.WriteNeedsSelectOnTheTablesOfAnOuterJoin`, `WriteNeedsSelectOnAViewWithoutTables` and
`UpdateOfAnOuterJoinInsertsNoRow` failed without the fix.
