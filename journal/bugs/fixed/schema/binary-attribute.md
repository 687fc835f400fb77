# VARCHAR(n) BINARY ignored the character set of its table

**Found by** the independent model-run test of clients.

**Symptom.** In a latin1 table the column became `utf8mb4_bin`.

**Cause.** The parser chose the collation, and does not know the table.

**Fix.** It is chosen when the type is resolved.

**Test.** `tests/sql/answers/character_sets.test`.
