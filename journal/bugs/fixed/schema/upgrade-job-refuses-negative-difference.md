# The upgrade of generated values failed on a negative difference of unsigned columns

**Found by** an independent model-run test of the [upgrade of generated values](upgrade-keeps-wrong-generated-values.md).

**Symptom.** If a writer with `NO_UNSIGNED_SUBTRACTION` had stored such a difference, the job failed and the table kept all its wrong
values.

**Cause.** A writer binds the expression with its own `sql_mode`, and the job with the default one.

**Fix.** Where an expression is out of range, that job and its concurrent writers keep the stored value of that column and row.

**Cost.** Such a value is not computed again.

**Test.** `test_upgrade_job_accepts_a_negative_difference_of_unsigned_columns`.
