# UUID() and RAND() repeated within a statement

**Found by** the independent model-run test of transactions.

**Symptom.** `INSERT ... SELECT UUID() ... UNION ALL SELECT UUID() ...` stored 1,000 distinct values in 2,000 rows, and
a correlated subquery 16 in 1,000.

**Cause.** Every call of a statement sent the same seed, to which a leaf adds only its partition id.

**Fix.** Writing the settings of a call advances the seed past all partition ids.

**Test.** `tests/sql/answers/random_values.test`.
