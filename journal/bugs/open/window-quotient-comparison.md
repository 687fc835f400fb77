# A quotient did not equal its own window maximum (partly open)

**Found by** the independent model-run test of query plans.

**Symptom.** `total / 7 = MAX(total / 7) OVER ()` was false in all rows.

**Cause.** The window's result was rounded to its scale, and the other operand kept its extra digits.

**Fix.** Comparisons, `BETWEEN` and `CASE` round that operand too, as MySQL does. Arithmetic keeps the digits.

**Open.** `AVG` over a window keeps extra digits of its own, so it does not equal the quotient of its only row.

**Test.** `tests/sql/answers/quotients.test`.
`test_quotient_equals_its_own_window_average` is expected to fail.

**More open cases,** from the independent model-run test of clients and SQL. `RoundWindowComparisonOperands` covers only
comparisons with a bare window or a bare `AVG`. So `t / q - LAG(t / q) OVER (...)` can be positive for equal quotients,
and `IN`, `NULLIF`, row comparisons and `COALESCE(AVG(x), 0)` differ too.
