# An upsert read a converted value instead of its source column

**Found by:** the independent model-run test of transactions and constraints.

**Symptom:** `cents = sales.amount * 100` stored 1200 for 12.34, and a source column that was not selected got
error 1054.

**Cause:** Source columns were aliases of the proposed row.

**Fix:** The assignments are bound to the columns of the `FROM` clause, whose values are kept with each row.

**Test:** `tests/sql/answers/upsert_sources.test`.
