# Ranges over a prefix index missed rows

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** With `KEY (name(5))`, `name > 'straße'` missed `strassz`. Under `utf8mb4_0900_as_cs`, `code > 'ABCa'`
missed `abcd`.

**Cause.** Bounds were truncated by characters, which does not keep the order of a collation.

**Fix.** Bounds are built from primary weights, and a range also seeks each shorter prefix of them (`prefix_ranges.h`).
That costs up to 64 seeks and range locks for each bound. An equality with a value longer than the prefix seeks the
prefixes of at least a third of that length, also in a local unique index. That covers two accents for each letter.
Locking reads of such values conflict if they share that third.

MySQL 8.4 misses these rows in a `SELECT` with `=`, and its unique prefix indexes accept the same duplicates. But for
`IN`, `UPDATE` and `DELETE` it scans the table if the value is longer than the prefix, and finds them.

**Open.** Those statements miss a stored text whose prefix is over two thirds ignorable characters, such as zero-width
spaces. Seeking every shorter prefix would make the locking reads of all long values conflict.

**Test.** `tests/sql/answers/prefix_indexes.test`. `test_update_finds_text_whose_prefix_is_mostly_ignorable` is expected
to fail.
