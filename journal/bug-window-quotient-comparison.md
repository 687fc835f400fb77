# A quotient did not equal its own window maximum

**Found by** the independent model-run test of query plans.

**Symptom.** `total / 7 = MAX(total / 7) OVER ()` was false in all rows.

**Cause.** The window's result was rounded to its scale, and the other operand kept its extra digits.

**Fix.** Comparisons, `BETWEEN` and `CASE` round that operand too, as MySQL does. Arithmetic keeps the digits.

**Test.** `tests/sql/answers/quotients.test`.
