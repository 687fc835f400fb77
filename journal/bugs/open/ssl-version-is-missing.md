# The status variable Ssl_version is missing (open)

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** `SHOW STATUS LIKE 'Ssl_version'` returns no row. According to its source code, Debezium then ignores the configured
trust store for its connection to the binary log.

**Cause,** from reading the code. The variable is not implemented.

**Test.** `test_result_equals_that_of_mysql` in `tests/differential/test_open_differences.py` is expected to fail.
