# ORDER BY ran an assignment before the sort

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `SELECT @id := id AS id ... ORDER BY id LIMIT 1` returned 1, but left another id in the variable.

**Cause.** The alias made the assignment a sort key.

**Fix.** The sort key is the assigned operand, unless a key has variables, subqueries or volatile functions.

**Test.** `tests/sql/answers/evaluation_order.test`.
