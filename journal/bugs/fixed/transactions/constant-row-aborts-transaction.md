# A query whose first row needs no table always got error 1213

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** `SELECT 'header' UNION ALL <point read> UNION ALL <scan>` failed in 50 of 50 attempts, and rolled
back its transaction.

**Cause:** Rows were held back for a possible restart only after the first call. The constant row had been
sent when the scan needed one.

**Fix:** They are held from the start. If too many precede the first call, the statement pins its snapshot
instead.

**Test:** `tests/sql/answers/restarts.test`.
