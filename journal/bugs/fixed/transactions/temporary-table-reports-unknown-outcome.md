# CREATE TEMPORARY TABLE got error 1180 and left its transaction open

**Found by** an independent model-run test of temporary tables.

**Symptom.** If the master failed during the statement, the client got error 1180, which says that its transaction is over and may
have committed. The transaction was still open, so a client that read its rows to learn the outcome saw its own uncommitted writes.

**Cause.** The first temporary table of an aggregator thread requests a block of storage ids from the master. The statement returned
the error of that request.

**Fix.** The statement gets error 1290, as it does if there is no master at its start. It has no effect, and the transaction continues.

**Cost.** None. A block that the master has assigned nevertheless stays unused until the aggregator restarts, as before.

**Test.** `TemporaryTableTest.LostRequestForStorageIdsFailsOnlyTheStatement`.
