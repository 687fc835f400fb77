# The job that computes generated values again refused valid rows

**Found by** an independent model-run test of the [upgrade of generated values](upgrade-keeps-wrong-generated-values.md).

**Symptom.** If `IGNORE` or a lenient `sql_mode` had adjusted one generated value, such as a long text or a division by zero, the job
failed for good, and the table kept its wrong values. While the job ran, an `INSERT IGNORE` of such a row got error 1406.

**Cause.** A schema job computes values strictly, because it tests a new definition. This job has none.

**Fix.** The settings of this job say that it and its concurrent writers adjust values as `IGNORE` does. A strict writer is still refused
by the column that the job replaces.

**Cost.** A right value that does not fit its column is stored adjusted. The catalog has one more field, which needs cluster version 6.
[One case](upgrade-job-refuses-negative-difference.md) was fixed later.

**Test.** `test_upgrade_job_accepts_generated_values_that_ignore_has_adjusted`.
