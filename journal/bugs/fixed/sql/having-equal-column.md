# HAVING took a column for a group key with an equal expression

**Found by** the independent model-run test of query rewrites.

**Symptom.** `SELECT oid, SUM(n) n FROM (SELECT oid, 1 n, 1 kind FROM l) d GROUP BY oid, kind HAVING n > 1` returned
no rows.

**Cause.** A grouping column hides an alias in `HAVING`. After the merge, `n` and `kind` are equal expressions, so `n`
counted as a grouping column.

**Fix.** A column hides an alias only if its own node is a group key. Two merged columns with one slot have separate
nodes. [Column ids](grouping-name-identity.md) later replaced the node addresses.

**Test.** `tests/sql/answers/merged_columns.test`.
