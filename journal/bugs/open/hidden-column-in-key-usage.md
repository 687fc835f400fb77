# KEY_COLUMN_USAGE lists the hidden column of an expression (open)

**Found by** an independent model-run test of drivers, ORMs and dumps.

**Symptom.** For a unique key with an expression, the table lists `!hidden!3`, and Django's `inspectdb` ends with `KeyError`.
MySQL omits that part of the key.

**Cause,** from reading the code. `GenerateKeyColumnUsage` does not skip hidden columns.

**Test.** `test_result_equals_that_of_mysql` in `tests/differential/test_open_differences.py` is expected to fail.
