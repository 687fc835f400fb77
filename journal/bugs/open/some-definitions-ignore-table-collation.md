# Some expressions in a definition ignore the collation of their table (open)

**Found by** the author of the [fix for comparisons of created texts](../fixed/sql/definition-takes-emojis-as-equal.md).

**Symptom.** In a table with `utf8mb4_bin`, the generated value `HEX(n) LIKE LOWER(HEX(n))` is 1 for 10, and 0 in MySQL. `CASE` and a comparison with a literal
differ too. After `ALTER TABLE ... COLLATE`, a `VIRTUAL` column that compares two such texts keeps its values, which MySQL computes anew.

**Cause.** MySQL gives every created text the table's collation. In Twinleaf, it has the default collation, in which the keys of indexed
expressions are stored, and only a comparison of two such texts uses the table's. A schema job computes new values with the old definition of the
table, so it cannot apply a new collation.

**Tests.** The cases `definition-with-pattern`, `definition-with-case` and `definition-after-change-of-collation` in
`tests/differential/test_open_differences.py` are expected to fail.
