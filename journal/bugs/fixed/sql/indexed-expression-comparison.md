# An index on an expression changed a comparison

**Found by** an independent model-run test of generated columns and indexes on expressions.

**Symptom.** `DATE(d) < 99999999` and `price * 2 LIKE '3.00'` matched no row once the expression had an index.

**Cause.** The binder replaced the expression by its column wherever the types were similar. A column converts a number
to a date, has its own scale, rounds a `DOUBLE(M, D)`, and after `IGNORE` can hold a clamped value or 0 for `NULL`.

**Fix.** It replaces an operand only beside types that compare alike, in `LIKE` only for text, and for a narrower column
only beside constants within its limits. For a `NOT NULL` column the original condition stays too. A sort key is
replaced by neither kind of column.

**Cost.** The other comparisons and sorts use no index. One with a narrower column is planned for each execution.

**Test.** `tests/sql/answers/indexed_expressions.test` and `tests/simulation/aggregator/plan_independence_test.cc`.
