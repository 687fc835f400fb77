# TRUNCATE and RENAME committed half of a transaction

**Found by** the independent model-run test of schema changes and loads, and that of clients and connectors.

**Symptom.** A transaction inserted a debit and a credit, and committed. The table had only the credit.

**Cause.** A job publishes its definition before its fence waits for open transactions, so the transaction's next
statement reached other storage under the same name.

**Fix.** A transaction records the tables that it has used. It gets error 1213 if a later statement finds other rows,
another column order or swapped column names. MySQL delays the change instead. Publishing under the table lock would
come closer to that, but a failure releases that lock, so the check is needed either way.

A first version compared only the tables of the later statement. An independent model-run test of the fix showed that a
RENAME of two tables still divided a transaction, and that a replaced view gave a snapshot two answers. Each statement now
checks all written tables, and its own views.

**Test.** `ATransactionDoesNotWriteOnBothSidesOfARename`, `ASnapshotReadsOneDefinitionOfAView` and
`ConcurrentSchemaChangeTest.ATransactionFailsWholeIfItsTableIsReplaced`.
