# Three statements confused a temporary table with the name that it hides

**Found by** an independent model-run test of the newer SQL features, and one of accounts and privileges.

**Symptom.** With a temporary table `t`, `CREATE TABLE t SELECT ...` gets error 1050, and with `IF NOT EXISTS` it creates
nothing. `SHOW COLUMNS` of a temporary table also lists the columns of a view with the same name, and `SHOW CREATE VIEW` of that
view gets error 1347.

**Cause.** `IsNameTaken` in `create_from_query.cc` saw temporary tables, and `MetadataSource::ListViews` did not omit a hidden
view. `BuildCreateQuery` preferred the temporary table for either kind of statement.

**Fix.** The first looks only for permanent tables, the second omits the view, and the third shows it for `SHOW CREATE VIEW`.

**Cost.** None.

**Test.** `tests/sql/answers/temporary_tables.test`.
