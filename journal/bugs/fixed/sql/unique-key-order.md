# MODIFY changed which of two duplicates an upsert updates

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** After a unique column became nullable, a row that duplicated two different rows updated the other one than
in MySQL.

**Cause.** Keys without nullable columns are tested first. Among equal ones, the order was that of their creation, while
MySQL keeps that of the previous definition.

**Fix.** An `ALTER TABLE` that changes the class of a key stores the previous order. Tables that were altered earlier
keep theirs.

**Test.** `tests/sql/answers/write_order.test`.
