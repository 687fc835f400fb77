# An INSERT is refused while its omitted column gets NOT NULL and a default (open)

**Found by** the independent model-run test of the fixes of recovery and schema changes.

**Symptom.** During `MODIFY c INT NOT NULL DEFAULT 5`, an INSERT that omits `c` gets error 3819, although both
definitions accept it.

**Cause.** The row gets the old default, NULL, which the job's condition already refuses.

**Open.** The new default cannot be stored while the job can still be rolled back, so the error should be the retryable
1213. The writer would have to know that the value came from a default. That was not attempted.

**Test.** `test_insert_may_omit_a_column_that_gets_not_null_and_a_default` is expected to fail.
