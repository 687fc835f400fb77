# Six gaps in privilege checks

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** `INDEX` allowed changes of the primary key. Errors of `CREATE VIEW` named invisible columns. `LOCK TABLES`
of a view needed nothing. `SHOW SCHEMA JOBS` quoted stored values. A grant on a table named `*` covered its database.
`SHOW PROCESSLIST` showed the password of a prepared account statement.

**Cause.** Each statement lacked its check, or planned before it.

**Fix.** The first three have their checks. A job's message needs `SELECT`. The name `*` is refused in grants, since the
stored form cannot tell it from the wildcard. `PREPARE` and prepared account statements hide their text.

**Test.** `AccountTest.ChecksPrivilegesBeforeItRevealsAnything` and `RefusesNamesThatNoObjectOrAccountCanHave`, and
`test_process_list_hides_prepared_passwords`.

`AccountTest.NoStatementRevealsWhetherAnInvisibleObjectExists` compares the errors of 64 statements before and after
their objects exist. It showed a seventh gap: another account's cached plan changed the error, and so revealed its table.
