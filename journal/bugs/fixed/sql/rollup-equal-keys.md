# ROLLUP confused two keys with equal expressions

**Found by** the independent model-run test of query rewrites.

**Symptom.** Over `(SELECT id a, id b ...)` or two equal constant columns, `GROUP BY a, b WITH ROLLUP` gave the
subtotal `(1, 1)` instead of `(1, NULL)`.

**Cause.** `RollupExpander::FindKey` took the first key with an equal expression.

**Fix.** It prefers the key that is the same node. [Column ids](grouping-name-identity.md) later replaced the node addresses.

**Test.** `tests/sql/answers/merged_columns.test`.
