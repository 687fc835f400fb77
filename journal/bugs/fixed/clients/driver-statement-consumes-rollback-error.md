# A driver's own statement could consume the error of a rolled-back transaction

**Found by** a review of the fix for [ignored errors of a prepare](ignored-prepare-error-cuts-transaction.md).

**Symptom.** A prepare rolled the transaction back, and the driver ignored its error and that of its own `SELECT 1`. `COMMIT` then succeeded
without the earlier writes.

**Cause.** The first statement after the rollback got the deferred error 1213, whoever had sent it.

**Fix.** The error of a `SELECT`, `SET`, `DO` or `USE` does not count as delivered. Later ones succeed, so that a retry makes progress, but the
next write or commit gets error 1213 too.

**Cost.** A client that retries after such a read without `ROLLBACK` or `BEGIN` retries once more.

**Test.** `TransactionControlTest.RetryableErrorOfAnyCommandRollsBack`.
