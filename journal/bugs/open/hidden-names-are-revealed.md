# Views, EXPLAIN and errors reveal hidden names and values (open)

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** An account sees parts of tables on which it has no privilege:

- `SHOW CREATE VIEW` lists the columns of a table that an unused common table or window of the account's view names.
- `EXPLAIN` of a view shows the tables, columns and literals of an inner view. MySQL gives error 1345.
- The error of a cascade quotes a value of the child row, or the child's definition.
- The column definitions of a view's result name the innermost database, table and column.

**Cause,** from reading the code. `ViewQualifier::ListColumnNames` ignores the account's visibility, `PlanExplain` drops
`indirect_table_uses`, the messages do not depend on the account, and `FromBinder::BindView` keeps each column's table.

**Test.** No test shows this bug yet.
