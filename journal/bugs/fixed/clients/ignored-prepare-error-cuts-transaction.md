# A driver committed half of a transaction after an error of COM_STMT_PREPARE

**Found by** an independent model-run test of drivers and connectors.

**Symptom.** A prepare got error 1213, which rolled the open transaction back. MariaDB Connector/J ignores the errors of a prepare, because in MySQL
they never end a transaction. So the application saw no exception, and `commit()` stored only the later writes.

**Cause.** Error 1213 must mean a rollback, whichever command reports it. But only the error of a statement reliably reaches the application.

**Fix.** After such a rollback, the next statement gets error 1213 too, unless it is `ROLLBACK`, `BEGIN`, `START TRANSACTION` or `SHOW`. A client that
saw the first error and retries without one of those retries once more.

**Test.** `TransactionControlTest.RetryableErrorOfAnyCommandRollsBack` has the new assertions, which failed without the fix.
