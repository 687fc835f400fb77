# INSERT ... SELECT and LOAD DATA rounded the quotients of defaults

**Found by** an independent model-run test of reports and data transformations.

**Symptom.** `DEFAULT (total / quantity)` stored 0.66670000 instead of 0.66666667.

**Cause.** Defaults and `SET` clauses were outputs of a query, which rounds to the declared scale.

**Fix.** They are evaluated for their column, by the code that evaluates `VALUES`.

**Cost.** None is known.

**Test.** `tests/sql/answers/stored_values.test` and `test_write_path_stores_the_values_of_mysql`.
