# A quotient did not equal its own window maximum

**Found by** the independent model-run tests of query plans, and of clients and SQL.

**Symptom.** `total / 7 = MAX(total / 7) OVER ()` was false in all rows. After a first fix, `t / q - LAG(t / q) OVER (...)`
could still be positive for equal quotients, and `AVG`, `IN`, `NULLIF`, row comparisons and `COALESCE(AVG(x), 0)` differed.

**Cause.** The window's result is rounded to its scale, and the other operand kept its extra digits. The first fix
recognized only a comparison with a bare window function.

**Fix.** Each operator or function that compares, adds or chooses among its operands calls `MatchWindowScale`. If one
operand reads a window function, it casts the quotients among the others to that operand's scale.

MySQL rounds more: its `id / 3 * COUNT(*) OVER ()` is 0.9999 for three rows, and its `AVG(id / 3) OVER ()` of one row is
0.33330000. We keep 1.0000 and 0.33333333, which is why the cast takes the window's scale and not the quotient's own.

As two columns of a derived table, the quotient and its average are therefore unequal. They are in MySQL too if it reads the row by its
primary key, but not if it scans the table. `test_plan_dependence.py` shows both answers.

**Test.** `tests/sql/answers/window_quotients.test`, `test_quotient_equals_its_own_window_average` and
`test_nested_quotient_equals_its_window_value`.
