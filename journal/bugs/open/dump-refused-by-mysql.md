# MySQL refuses some definitions of a dump (open)

**Found by** an independent model-run test of drivers, ORMs and dumps, and one of accounts and privileges.

**Symptom.** These also stop a MySQL replica:

- `TRIM(LEADING '0' FROM s)` is printed as `ltrim(s,'0')`, and `x MEMBER OF (j)` as `member_of(x,j)`.
- A view's unnamed item of over 64 characters keeps its text as an alias (error 1166).
- A check has no `_utf8mb4` introducers, so its `REGEXP` fails under myloader's `SET NAMES binary` (error 3995).
- `CREATE TABLE ... LIKE` keeps the name of a check (error 3822).
- A foreign key can reference a `VIRTUAL` column.

**Cause,** from reading the code. `WriteArguments` prints the parser's internal names, and `ListTableElements` prints a check
without `default_introducer`. `CopyTable` generates no new names, and `ValidateKeys` omits referenced keys.

**Test.**
`test_mysql_accepts_the_definitions_of_a_dump` in `tests/clients/test_portable_dump.py` is expected to fail. It does not cover `MEMBER
OF`, the introducers or the foreign key.
