# Definitions refuse some expressions that MySQL accepts (open)

**Found by** an independent model-run test of the newer SQL features, and one of clients and connectors.

**Symptom.** An index on `LEFT(body, 5)`, `RIGHT` or `SUBSTRING` of a `TEXT` column gets error 1071. `FROM_UNIXTIME(column)`
gets error 3763 in a generated column, 3758 in an index and 3814 in a check. So such a MySQL schema does not load.

**Cause,** from reading the code. `InferFirstString` keeps the argument's length, and ignores a constant count. `FROM_UNIXTIME`
counts as a function whose result depends on the session.

**Test.** `test_result_equals_that_of_mysql` in `tests/differential/test_open_differences.py` is expected to fail.
