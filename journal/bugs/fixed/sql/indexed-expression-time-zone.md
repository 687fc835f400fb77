# An index on an expression changed answers in other time zones

**Found by** an independent model-run test of generated columns and indexes on expressions.

**Symptom.** `DATE(created_at) = '2020-01-01'` returned a row whose `DATE(created_at)` was the next day.

**Cause.** The binder replaced the expression by its column, which has the value for the zone of the session that wrote
the row.

**Fix.** It does not replace an expression that depends on `time_zone` or on the zero date settings. The writer's
settings are not stored, so no reader's settings are known to be safe. For `DATE()` of a `TIMESTAMP` it keeps the
comparison, and adds bounds on the column that are two days wider.

**Cost.** A search for one day reads the rows of five. Any other such index serves only queries that name its generated
column, and still enforces uniqueness.

**Test.** `tests/sql/answers/indexed_expressions.test` and `tests/simulation/aggregator/plan_independence_test.cc`.
