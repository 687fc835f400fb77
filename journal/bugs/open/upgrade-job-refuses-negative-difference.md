# The upgrade of generated values fails on a negative difference of unsigned columns (open)

**Found by** an independent model-run test of the [upgrade of generated values](../fixed/schema/upgrade-keeps-wrong-generated-values.md).

**Symptom.** If a writer with `NO_UNSIGNED_SUBTRACTION` has stored a negative generated difference of unsigned operands, the job
`UPGRADE GENERATED VALUES` fails with an out-of-range error. The table keeps its values, also any wrong ones.

**Cause.** A writer binds the expression with its own `sql_mode`, and the job with the default one. Omitting all such columns would leave
the wrong values of the default mode without a visible failure.

**Test.** `test_upgrade_job_accepts_a_negative_difference_of_unsigned_columns` is expected to fail.
