# Searches through a prefix index missed rows (partly open)

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** With `KEY (name(5))`, `name > 'straße'` missed `strassz`, and `name = 'eclairs'` missed that text after
four zero-width spaces.

**Cause.** Keys and bounds were truncated by characters, which keeps neither the order nor the equalities of a
collation.

**Fix.** A new non-unique index truncates the sort key of the whole text instead. That keeps both, so an equality takes
one seek. Its keys have up to four times the bytes for ASCII text.

Unique indexes must compare characters, and existing indexes keep their keys. Their bounds are built from primary
weights, and a range also seeks each shorter prefix of them (`prefix_ranges.h`). That costs up to 64 seeks and range
locks for each bound. An equality with a value longer than the prefix seeks the prefixes of at least a third of that
length, which covers two accents for each letter. Locking reads of such values conflict if they share that third.

**Open.** Through those indexes, an equality misses a text whose prefix is over two thirds ignorable characters, or that
exceeds the prefix only by them. So does a `SELECT` with `=` in MySQL 8.4, but for `IN`, `UPDATE` and `DELETE` it scans
the table if the value is longer than the prefix. Seeking every shorter prefix would read and lock all empty texts in
each search.

**Test.** `tests/sql/answers/prefix_indexes.test`. `test_update_finds_text_whose_unique_prefix_is_mostly_ignorable` is
expected to fail.
