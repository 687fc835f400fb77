# Wrong generated values of release 0.4.0 stay in keys and in columns that depend on the time zone (open)

**Found by** the author of the [upgrade of generated values](../fixed/schema/upgrade-keeps-wrong-generated-values.md).

**Symptom.** If `MODIFY` of release 0.4.0 kept the former values of such a column, the upgrade keeps them too.

**Cause.** No job generates other values for a primary, shard or foreign key. The right value of `DATE(created)` is that of the writer's
`time_zone` and `sql_mode`, which no row records, so computing it in another zone would replace right values.

**What could be done.** A first job could compare the keys with their expressions, and a second could replace only the primary and shard
keys that differ, as `MODIFY` of a key column does. That has not been tested. A foreign key needs the actions of an `UPDATE`.

**Test.** `UnfinalizedClusterTest.FinalizationComputesKeysAndLocalTimesAgain` is expected to fail.
