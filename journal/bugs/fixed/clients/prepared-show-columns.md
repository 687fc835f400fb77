# A prepared SHOW had no columns

**Found by** the independent model-run test of clients and connectors.

**Symptom.** PHP's `bind_result()` failed before the execution.

**Cause.** Only data statements were planned at their preparation.

**Fix.** `SHOW` is planned too, except for warnings, errors and grants.

**Test.** `PreparedStatementTest.DescribesTheColumnsOfShow`.
