# A refused large write kept its staged parts

**Found by** a model-run review of the code of staged commits.

**Symptom.** The parts stayed on disk until the next start of the primary.

**Cause.** An autocommit write whose fencing token was superseded ended its branch without the record that deletes
them.

**Fix.** It aborts like any staged branch.

**Test.** `LargeTransactionTest.WriteWithSupersededFencingTokenDeletesItsParts`.
