# Wrong generated values of release 0.4.0 stay in foreign keys and in columns that depend on the time zone (open)

**Found by** the author of the [upgrade of generated values](../fixed/schema/upgrade-keeps-wrong-generated-values.md).

**Symptom.** If `MODIFY` of release 0.4.0 kept the former values of such a column, the upgrade keeps them too.

**Cause.** New values in a foreign key need the referential actions of an `UPDATE`, which no job runs. The right value of `DATE(created)` is
that of the writer's `time_zone` and `sql_mode`, which no row records, so computing it in another zone would replace right values.

**Test.** `UnfinalizedClusterTest.FinalizationComputesForeignKeysAndLocalTimesAgain` is expected to fail.
