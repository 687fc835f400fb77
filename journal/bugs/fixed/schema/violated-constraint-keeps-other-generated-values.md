# One violated constraint kept all wrong generated values of its table

**Found by** an independent model-run test of the upgrade.

**Symptom.** If the correct values of one generated column collided in a unique key or violated a check, the upgrade corrected no other
column of the table either.

**Cause.** Only primary, shard and foreign keys had a further job that omits their columns.

**Fix.** A last job also omits the columns of unique keys and checks, with their generated inputs.

**Cost.** Such a table is rewritten once more. Skipping a table with both kinds of generated columns takes one more `CANCEL SCHEMA JOB`.

**Test.** `FinalizationCorrectsOtherColumnsIfAConstraintWouldBeViolated`.
