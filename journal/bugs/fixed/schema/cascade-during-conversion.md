# A cascade skipped the hidden columns of a schema change

**Found by** the independent model-run test of schema changes and loads.

**Symptom.** `MODIFY` left NULL in a NOT NULL column of rows that ON UPDATE CASCADE had moved, and reverted a committed
SET NULL.

**Cause.** Only a statement's own target computed a job's hidden columns and tested its conditions. A cascade copied the
old hidden value, and could move the row behind the job's cursor.

**Fix.** The planner binds those rules for every table that a cascade can reach, and all changed rows pass through
`ApplySchemaChange`.

**Test.** `UnfinishedChangeTest.ARowThatMovesBehindTheJobGetsItsNewColumns`.
`ConcurrentWriteTest.HasTheEffectOfThePublishedDefinitionOrFails` compares random writes beside a job with a
database that has no job.
