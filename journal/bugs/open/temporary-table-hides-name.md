# Two statements confuse a temporary table with the name that it hides (open)

**Found by** an independent model-run test of the newer SQL features, and one of accounts and privileges.

**Symptom.** With a temporary table `t`, `CREATE TABLE t SELECT ...` gets error 1050, and with `IF NOT EXISTS` it creates
nothing. `SHOW COLUMNS` of a temporary table also lists the columns of a view with the same name.

**Cause,** from reading the code. `IsNameTaken` in `create_from_query.cc` uses `FindTable`, which sees temporary tables.
`MetadataSource::ListViews` does not omit a hidden view.

**Test.** `test_result_equals_that_of_mysql` in `tests/differential/test_open_differences.py` is expected to fail.
