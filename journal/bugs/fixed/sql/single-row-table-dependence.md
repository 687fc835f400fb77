# `ONLY_FULL_GROUP_BY` accepted an ungrouped column of a `LATERAL` table

**Found by** an independent model-run test of queries and plans.

**Symptom.** The query returned the value of an arbitrary row instead of error 1055 or 1140.

**Cause.** The columns of a derived table with one row counted as constants, also if it was correlated or on the
nullable side of an outer join.

**Fix.** They depend on the columns that the table and its `ON` clause read.

**Cost.** None.

**Test.** `tests/sql/answers/single_row_dependence.test`.
