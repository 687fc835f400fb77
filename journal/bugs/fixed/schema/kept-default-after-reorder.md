# A transaction got error 1235 while the columns of its table were reordered

**Found by** a model-run review of the defaults that a transaction keeps.

**Symptom.** An INSERT got error 1235 instead of the retryable 1213.

**Cause.** The statement was planned with the earlier default, which read a column that now follows it, before the
change of the order was noticed.

**Fix.** Defaults are not kept across such a change.

**Test.** `ConcurrentSchemaChangeTest.ATransactionCanBeRetriedIfItsDefaultNeedsTheOldColumnOrder`.
