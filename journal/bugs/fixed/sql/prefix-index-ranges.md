# Searches through a prefix index missed rows

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** With `KEY (name(5))`, `name > 'straße'` missed `strassz`, and `name = 'eclairs'` missed that text after
four zero-width spaces.

**Cause.** Keys and bounds were truncated by characters, which keeps neither the order nor the equalities of a
collation.

**Fix.** A new non-unique index truncates the sort key of the whole text instead. That keeps both, so an equality takes
one seek. Its keys have up to four times the bytes for ASCII text.

The master rebuilds the non-unique prefix indexes of earlier releases in that format (`ddl/migrations/prefix_indexes.h`).

A unique index must truncate characters, because those decide which rows are duplicates. The primary weights of an entry
are always a prefix of those of its text, and ignorable characters can make that prefix empty. So a search also seeks
every shorter prefix of its weights, up to 128 (`prefix_ranges.h`). MySQL 8.4 misses those rows in a `SELECT` with `=`.

| Option for the shorter prefixes | Outcome |
|---|---|
| Only those of at least a third of the index's length, as in release 0.3.0 | Missed texts whose prefix is mostly zero-width spaces |
| Read and lock them like the searched key | All locking searches would exclude each other at the empty prefix, and `anna` would lock the row of `ann` |
| Scan the table | Exact, but reads and locks every row |
| A hidden second index of truncated sort keys | One seek, but every write pays for a case that almost never occurs |
| **Probe them under shared locks** | Chosen. Only an entry whose text fills the prefix can match, so no other row is read or locked |

The shared locks keep an equal text from being inserted. They also delay the insertion or deletion of `ann` while a
transaction that searched `anna` is open, as a gap lock of InnoDB can.

**Cost.** A lookup of a 21-character address through a local `UNIQUE (tenant, name(191))` took 34 µs of CPU time instead of 21,
and with `FOR UPDATE` 50 instead of 24. Those are the best of nine runs on a heavily loaded machine; the medians were 163 against
23, and 56 against 28. Other indexes, and collations without ignorable characters, are unaffected.

A forward read without locks now seeks past the end of a probe, and skips the probes before the entry that it finds. Among 2,000 random
addresses, Callgrind counted 129,000 instructions for a statement instead of 204,000, against 72,000 before the fix. That seek can wait for a commit of the neighbouring
entry. The keys of all probes are still built. A locking read still opens each probe, because one lock of the whole gap would block
the insertion of other texts.

**Tests.** `tests/sql/answers/prefix_indexes.test`, `test_search_of_a_unique_prefix_blocks_only_equal_texts` and
`CollationUpgradeTest.RebuildsAPrefixIndexThatTruncatesCharacters`.
