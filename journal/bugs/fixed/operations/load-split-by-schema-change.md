# A schema change divided a small load, or swapped its columns

**Found by** the independent model-run test of schema changes and loads, and that of clients and connectors.

**Symptom.** LOAD DATA reported 150,000 rows, of which 72,187 existed after a TRUNCATE. After `MODIFY ... AFTER`, most
rows had two values swapped.

**Cause.** Each batch resolved the table and the implicit column list again.

**Fix.** The column list is resolved once, against a version that a leaf has confirmed. The batches are one transaction,
which [records its table](../schema/transaction-split-by-truncate.md).

**Test.** `ConcurrentSchemaChangeTest.ASmallLoadStoresEqualRowsOrNone`.
