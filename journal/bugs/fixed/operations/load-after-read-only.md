# LOAD DATA got error 1792 after a read-only transaction

**Found by** the independent model-run test of clients and connectors.

**Symptom.** An autocommit load failed on a connection whose previous transaction was READ ONLY.

**Cause.** The load began its transaction without `TransactionControl`, which kept the previous characteristics.

**Fix.** `TransactionControl::RunAtomically` begins it.

**Test.** `SessionTest.LoadsAFileAfterAReadOnlyTransaction`.
