# A comparison of two binary collations depended on its order

**Found by** the independent model-run test of values and writes.

**Symptom.** A join of `utf8mb4_bin` with `utf8mb4_0900_bin` gave one row or none, depending on the plan.

**Cause.** The left collation prevailed.

**Fix.** Neither prevails: error 1267, as in MySQL.

**Test.** `tests/sql/answers/subquery_collations.test`.
