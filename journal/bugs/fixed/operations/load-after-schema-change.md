# A large load that had waited for a schema change got error 1197

**Found by** the independent model-run test of large data.

**Symptom.** A load of a million rows waited for CREATE INDEX, and then exceeded the transaction limit.

**Cause.** The load's job found another definition, and the file was loaded as one transaction instead.

**Fix.** The job is started again with the new definition.

**Test.** `ConcurrentSchemaChangeTest.ALargeLoadThatHasWaitedForAChangeIsStillAJob`.
