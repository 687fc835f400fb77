# Writes to a table that references itself went in partition order

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `INSERT IGNORE ... SELECT` of a tree stored 2 of 6 valid rows. Without `IGNORE` it got error 1452, and a
`DELETE` of a chain 1451.

**Cause.** Foreign keys are checked row by row, and MySQL's scans have the order of an index.

**Fix.** Without `ORDER BY`, a `DELETE` sorts by the primary key, and an `INSERT ... SELECT` writes each row after those
that it references. Two attempts to predict MySQL's order failed in independent tests: the primary key broke copies
through a recursion, and the searched index left joins and subqueries unordered.

**Test.** `tests/sql/answers/foreign_key_order.test`.
