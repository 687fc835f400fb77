# FORCE did not report the reference table's part of a cut transaction

**Found by** an independent model-run test of forced recoveries.

**Symptom.** Transactions reduced a stock in a reference table, and inserted orders that `FORCE` lost. The stock stayed reduced without any report.

**Cause.** The search skipped reference tables, because the repair makes their copies equal. But it keeps the change.

**Fix.** The report lists these changes from the first partition that was not forced. No surviving log shows whether a transaction wrote
sharded rows in a lost partition, so they have their own outcome `possibly_cut`.

**Cost.** Complete transactions on reference tables are listed too, so an operator must choose which of these undo statements to run.

**Test.** `UndoStatementTest.ChangeOfAReferenceTableIsListedOnce`.
