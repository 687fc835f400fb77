# An INSERT was refused while its omitted column got NOT NULL and a default

**Found by** the independent model-run test of the fixes of recovery and schema changes.

**Symptom.** During `MODIFY c INT NOT NULL DEFAULT 5`, an INSERT that omitted `c` got error 3819, although both
definitions accept it. With a conversion, also to AUTO_INCREMENT, it got 1048.

**Cause.** The row gets the old default, which the job's conditions already refuse.

**Fix.** The new default cannot be stored while the job can still be rolled back, so the error is the retryable 1213.
The job publishes a condition that recognizes a replaced default, and a writer tests it after a refusal. If that default
is not a plain literal, every refusal by the job is retryable.

**Test.** `ConversionTest.AWriteThatBothDefinitionsAcceptCanBeRetried` and
`test_insert_may_omit_a_column_that_gets_not_null_and_a_default`.
