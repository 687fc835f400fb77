# KEY_COLUMN_USAGE listed the hidden column of an expression

**Found by** an independent model-run test of drivers, ORMs and dumps.

**Symptom.** For a unique key with an expression, the table lists `!hidden!3`, and Django's `inspectdb` ends with `KeyError`.
MySQL omits that part of the key.

**Cause.** `GenerateKeyColumnUsage` did not skip hidden columns.

**Fix.** It does. The other parts keep their positions, as in MySQL.

**Cost.** None.

**Test.** `tests/sql/answers/definitions.test`.
