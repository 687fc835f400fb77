# A counter stayed shared after a rollback to a savepoint

**Found by** the independent model-run test of client histories, from reading.

**Symptom.** After `ROLLBACK TO` had undone a shared counter update, the transaction's reads did not exclude other
updates, although it keeps the row's lock.

**Cause.** Only keys with a pending increment were made exclusive.

**Fix.** All locks in increment mode are.

**Test.** `IncrementTest.ReadAfterAnUndoneIncrementExcludesOthers`.
