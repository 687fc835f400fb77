# Ranges over a prefix index missed rows

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** With `KEY (name(5))`, `name > 'straße'` missed `strassz`. Under `utf8mb4_0900_as_cs`, `code > 'ABCa'`
missed `abcd`.

**Cause.** Bounds were truncated by characters, which does not keep the order of a collation.

**Fix.** Bounds are built from primary weights, and a range also seeks each shorter prefix of them (`prefix_ranges.h`).
That costs up to 64 seeks and range locks for each bound. An equality adds only the prefixes that expansions can give:
all shorter ones would make locking reads of different values conflict. So an equality can still miss a value with
ignorable characters in its prefix, and one through a unique index, whose key routes the search, is unchanged. MySQL's
lookups miss the same rows.

**Test.** `tests/sql/answers/prefix_indexes.test`.
