# Some statements and views lack a privilege check (open)

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** Each of these differs from MySQL or from the manual:

- An account that renames its restored view into another database keeps reading the restored tables after `REVOKE ALL`.
- `RENAME TABLE` into another database creates the table's materialized views there without a privilege on their names.
- `SELECT` alone allows `FOR UPDATE` in `DO` and through the account's own view.
- A view uses the reader's account for `CURRENT_USER()` and for the tables of `mysql`.

**Cause,** from reading the code. `PlanDatabase` erases a restored view's sources, `SchemaAuthorizer::CheckRename` ignores
materialized views, `BuildPlan` erases the `kLock` uses, and `BindNamedTable` records no use of a virtual table.

**Test.** No test shows this bug yet.
