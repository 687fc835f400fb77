# Wrong generated values of release 0.4.0 survived the upgrade

**Found by** a review of the fixes for [generated values of schema jobs](../sql/schema-job-computed-other-values.md).

**Symptom.** A quotient that `ALTER TABLE` had rounded, or a value that `MODIFY` had kept, stayed wrong in the rows, indexes and views.

**Cause.** The fixes changed only later writes.

**Fix.** A table has a flag if only nodes with cluster version 6 have computed its generated values. After `FINALIZE UPGRADE`, the scheduler
of the collation upgrade gives each other table one job, which acts like a `MODIFY` of those columns. A restored backup lacks the flag too.

The job omits a column that depends on the writer's time zone or zero date settings, because that writer's value is the right one. It also
omits columns of keys, which needed [another fix](upgrade-keeps-wrong-generated-keys.md), and the inputs of both kinds. An update in place would write less, but a row whose key
changes could pass it, and it would test no constraints.

**Cost.** Each table with a generated column or an index on an expression is rewritten once. If a right value violates a constraint,
the job fails and the table keeps its values.

**Test.** `FinalizationComputesGeneratedValuesAgainExceptLocalTimes`, and `test_damaged_data.py` on a directory that 0.4.0 wrote.
