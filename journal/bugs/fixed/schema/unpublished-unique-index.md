# REPLACE deleted rows through an index that was never published

**Found by** the independent model-run test of schema changes and loads.

**Symptom.** During an `ADD UNIQUE` that was then cancelled, REPLACE deleted another row, an upsert overwrote one, and
INSERT IGNORE dropped its own.

**Cause.** The search for duplicates included write-only indexes.

**Fix.** A duplicate in such an index alone gives error 1213, because the effect depends on how the job ends. Waiting
for the job was rejected: the job may be waiting for the same transaction.

**Test.** `ConcurrentWriteTest.HasTheEffectOfThePublishedDefinitionOrFails`.
