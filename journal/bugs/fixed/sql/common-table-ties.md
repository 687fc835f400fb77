# Two references to a common table numbered its ties differently

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** A query for duplicates listed the row with `ROW_NUMBER()` 1 as its own duplicate.

**Cause.** Each reference is planned alone, and pushed conditions chose different indexes.

**Fix.** In a common table with several references, windows also sort by the primary or group keys.

**Test.** `tests/sql/answers/evaluation_order.test`.
