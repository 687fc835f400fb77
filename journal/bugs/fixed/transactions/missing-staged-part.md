# A missing part of a staged commit aborted the leaf

**Found by** a model-run review of the code of staged commits.

**Symptom.** The outcome of another prepared transaction of that partition failed an assertion.

**Cause.** The start stopped the partition, but kept its other prepared branches.

**Fix.** The copy is reported as damaged, and the partition does not start on it. Without its parts, nobody knows
which rows the transaction has locked.

**Test.** `LargeTransactionTest.MissingPartStopsOnlyItsPartitionAndIsReported`.
