# Full-text indexes are local, and rows are ranked from their text

## The problem

Vendure's default search plugin, OpenMage's installer and the Sakila schema all stopped at `FULLTEXT`. Such an index has several entries for
each row, which no index had before. InnoDB's relevance also needs two numbers that no partition has: the rows of the table, and the rows of each word.

## Decisions

**The entries are in the partition of their row.** An index that is sharded by word would answer a search from few partitions, but a row of 40
words would write to up to 40 partitions in a two-phase commit, and a frequent word would fill one partition. With local entries, a write stays one log record. Loads, restores and
sorted index builds loop over the keys of a row. Their final check had assumed one entry for each row and index, and now counts the entries.

**The index finds candidates, and a function decides.** `MATCH` is bound to an ordinary function of the row's text, which implements phrases,
proximity and all operators. A scan of the primary index gets the searches as a list of row keys, in the way that ranges narrow it. So locks, order, paging, joins
and `MATCH` outside `WHERE` needed no code, and a search is still right where the index cannot be used, as after a write conflict in a snapshot. The alternative was
to store counts and positions in the entries and rank from them. That saves reading the rows that a `LIMIT` drops, but needs a second implementation for the other plans. It was not built.

**The document counts are a scalar subquery.** It counts the entries of each word in all partitions, and the planner already sends such a value to the
leaves. A condition that only tests for a match omits it.

**The number of rows is estimated from one more entry for each row.** `COUNT(*)` would read the whole table for each search, and a counter would be a
hot key. The additional entry's key starts with a hash of the primary key. A partition reads its share of 8,192 such entries. If there are more, the hash at which it stops is the
fraction that it has read. This has no state, is exact for small tables and has a standard error of 1/√8192, or 1.1%.

## InnoDB's peculiarities

A comparison of random searches with MySQL 8.4 (`tests/differential/test_fulltext.py`) covers these. A word that a search repeats has its rows counted
once for each repetition. `word` and `word*` are ranked as one. A phrase drops its leading stopwords but must match its later ones. The adjustments of `>`, `<` and `~`
are limited to the range from -1 to 1. The sum is computed in single precision.

The comparison corrected three guesses: `a-b` means `a -b`, a group without an operator ends the scope of earlier operators, and terms are summed in
the order of evaluation. It still finds differences with groups, which were [explained later](../bugs/fixed/sql/fulltext-group-order.md): 3 of 400 such searches with other seeds than the test's. The test
generates no nested group and no weight operator beside a group. With a `_bin` collation, InnoDB's `CREATE FULLTEXT INDEX` converts existing words to lower case but its
`INSERT` does not. Twinleaf follows `INSERT`.
