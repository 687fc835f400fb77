# A running total in a user variable lost its fraction

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** After `SET @total = 0`, `@total := @total + amount` gave 10.40 and 30.40 instead of 30.80.

**Cause.** Each read converted the value to the type that the variable had at planning. MySQL converts it directly to
the type that the reader computes in.

**Fix.** Arithmetic, comparisons, choices and text functions read the variable in their own type
(`coercion/casts.cc`). Result types stay the same.

**Test.** `tests/sql/answers/user_variables.test`.
