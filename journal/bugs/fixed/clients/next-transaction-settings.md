# Settings for the next transaction applied to later ones

**Found by** the independent model-run test of clients and connectors, and that of transactions.

**Symptom.** A REPEATABLE READ session ran at READ COMMITTED, or a writer got error 1792. So did `FOR SHARE` in a
read-only transaction.

**Cause.** The parser gave `SET @@name` and `SET name` the same scope, and nothing discarded an unused `SET
TRANSACTION`.

**Fix.** `SET @@name` and `SET TRANSACTION` share one path. A commit, a rollback and an assignment for the session
discard it. Only `FOR UPDATE` counts as a write.

**Test.** `TransactionControlTest.SettingsForTheNextTransactionDoNotOutlastIt` and
`ReadOnlyTransactionTakesOnlySharedLocks`.
