# IGNORE skipped rows for a schema job's temporary constraints

**Found by** the independent model-run test of schema changes and loads.

**Symptom.** During `MODIFY amount BIGINT`, or an `ADD CHECK` that later failed, INSERT IGNORE returned OK without a
row. Without IGNORE, a value of the wider type got error 3819.

**Cause.** The job's conditions and unpublished foreign keys were treated as the table's constraints.

**Fix.** Under IGNORE they give error 1213. So does, in any statement, the check that protects readers of the old type.

**Test.** `ConcurrentWriteTest.HasTheEffectOfThePublishedDefinitionOrFails` and
`UnfinishedChangeTest.RefusesWithARetryableErrorWhatTheNewDefinitionAllows`.
