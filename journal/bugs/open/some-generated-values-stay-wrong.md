# Wrong generated values of release 0.4.0 stay in referenced columns and in columns that depend on their writer (open)

**Found by** the author of the [upgrade of generated values](../fixed/schema/upgrade-keeps-wrong-generated-values.md).

**Symptom.** If `MODIFY` of release 0.4.0 kept the former values of such a column, the upgrade keeps them too. So it does with the
[referencing column](../fixed/schema/upgrade-keeps-wrong-foreign-keys.md) of a foreign key if a correct value has no parent, or if the
[referenced column is generated](../fixed/schema/upgrade-gives-child-another-parent.md). It also keeps a column whose correct values
would violate a unique key or a check, and with it the table's other generated columns in such constraints or in primary, shard or foreign keys.

**Cause.** The children of a referenced column hold its wrong value, or a value that is another row's correct one. No row records which
parent was meant. A referential action would change or erase ordinary columns of the children, and a validation alone would move a child to
another parent silently. A job could correct only the rows whose old and new values no child has. That needs a constraint which the writers
of all child tables enforce during the job, and none exists.

The right value of `DATE(created)` is that of the writer's `time_zone` and `sql_mode`, which no row records. The same holds for the
[date of the write](../fixed/schema/upgrade-replaces-date-of-writer.md). Replacing only the values that are wrong in every zone was
considered, and not implemented. Each row would need about 1,700 offsets and every named zone, in the job and in each concurrent writer,
because an expression need not be monotonic in the offset. A changed rule of a zone would make a right value look wrong, and the
replacement would still guess the zone.

**Test.** `UnfinalizedClusterTest.FinalizationComputesForeignKeysAndLocalTimesAgain` is expected to fail.
