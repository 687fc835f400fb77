# A transaction stored two defaults of one column

**Found by** the independent model-run test of the fixes of locks and schema changes.

**Symptom.** While `ALTER ... SET DEFAULT` waited for a transaction, that transaction's later rows got the new default.

**Cause.** A job publishes its definition before it waits, and each statement is planned with the newest one.

**Fix.** Such a transaction plans with a private copy of the catalog that has the defaults of its first write, and
without the plan cache. Error 1213 was rejected, because it would fail transactions in an online change.

**Test.** `ConcurrentSchemaChangeTest.ATransactionKeepsTheDefaultsOfItsFirstWrite`.
