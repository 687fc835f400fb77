# Writes to a table that references itself went in partition order

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `INSERT IGNORE ... SELECT` of a tree stored 2 of 6 valid rows. Without `IGNORE` it got error 1452, and a
`DELETE` of a chain 1451.

**Cause.** Foreign keys are checked row by row, and MySQL's scans have the order of an index.

**Fix.** Without `ORDER BY`, a `DELETE` sorts by the primary key, and the scan of one table for an `INSERT` by its
index. An `INSERT ... SELECT` that changes no existing rows also writes each row after those that it references.
Independent tests broke three simpler rules: sorting by the primary key broke copies through a recursion, the index
alone left joins unordered, and the references alone missed generated ids and reordered upserts. An upsert or `REPLACE`
from a join still needs `ORDER BY`.

**Test.** `tests/sql/answers/foreign_key_order.test`.
