# Replacing a view aborted a large load of its table

**Found by** the independent model-run test of schema changes and loads.

**Symptom.** The load failed with error 1213.

**Cause.** A change of a view or of a child table raised the version of a table that another job owned.

**Fix.** A job reserves every table whose version it raises, so it waits for the other job.

**Test.** `ConcurrentSchemaChangeTest.AChangeOfAViewOrChildWaitsForTheJobOfItsTable`.
