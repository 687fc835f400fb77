# MySQL refused some definitions of a dump

**Found by** an independent model-run test of drivers, ORMs and dumps, and one of accounts and privileges.

**Symptom.** These also stop a MySQL replica:

- `TRIM(LEADING '0' FROM s)` is printed as `ltrim(s,'0')`, and `x MEMBER OF (j)` as `member_of(x,j)`.
- A view's unnamed item of over 64 characters keeps its text as an alias (error 1166).
- A check has no `_utf8mb4` introducers, so its `REGEXP` fails under myloader's `SET NAMES binary` (error 3995).
- `CREATE TABLE ... LIKE` keeps the name of a check (error 3822).
- A foreign key can reference a `VIRTUAL` column.

**Cause.** The formatter printed the parser's internal names and every item's text as its alias, and a check was printed as it is
stored. `CopyTable` generated no names, and only the child's columns of a foreign key were tested.

**Fix.** Definitions are printed in a portable form, so those of earlier releases are too. An alias that MySQL refuses becomes
`Name_exp_HASH` wherever it occurs, which leaves the names of the view's columns alone. The binary log has that form only for
changes from cluster version 6 on, because earlier ones must keep their bytes. `LIKE` numbers the checks as MySQL does, and a key
to a `VIRTUAL` column gets error 3733. That key is still accepted with `foreign_key_checks = 0`, so that a dump of release 0.4.0
loads. Checks that an earlier release has copied keep their names.

**Cost.** None. The final tables and views of all 88 SQL scripts were dumped and loaded into MySQL, and their dumps by releases
0.3.0 and 0.4.0 into this one. Only a view whose column was dropped, and a check that mixes two collations, were refused.

**Test.** `test_mysql_accepts_the_expressions_of_a_dump` and `test_dump_of_an_earlier_release_loads` in
`tests/clients/test_portable_dump.py`, and `tests/sql/answers/definitions.test`.
