# Writes to a table that references itself went in partition order

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `INSERT IGNORE ... SELECT` of a tree stored 2 of 6 valid rows. Without `IGNORE` it got error 1452, and a
`DELETE` of a chain 1451.

**Cause.** Foreign keys are checked row by row, and MySQL's scan has primary key order.

**Fix.** Without `ORDER BY`, such statements sort by the primary key, and a query of one table by the index that it
searches. A first fix also sorted joins, which an independent test showed to break copies through a recursion.

**Test.** `tests/sql/answers/foreign_key_order.test`.
