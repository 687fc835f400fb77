# A subquery of an upsert read the wrong version of its table (partly open)

**Found by:** the search for other instances of [the same bug in UPDATE](bug-update-reads-own-writes.md).

**Symptom:** From row 257 on, a correlated subquery of the target table in `ON DUPLICATE KEY UPDATE` saw the
changes of earlier rows. In MySQL the table itself always has them, and a derived table keeps the rows of its first use.

**Cause:** The subquery saw whatever mutations a lookup of duplicates had sent.

**Fix:** For a subquery of the table itself, each duplicate first sends the earlier writes. For a derived table, the
statement keeps its writes on the aggregator from the first duplicate on. That is impossible if it also reads the table
itself, or assigns a unique key of a referenced table, since foreign key actions need the writes on the leaves. Then the
aggregator keeps the derived table's rows instead. Either counts against the statement's memory.

The first fix held the writes for both kinds of subquery, which stored other values than MySQL, and still sent them for
foreign keys and `IGNORE`. An independent test of the second found that MySQL reads constant keys, the ends of an index
and derived tables of one row in advance. Those statements hold their writes from the start.

**Open:** MySQL's plan decides when it reads, and the prediction of it is incomplete. Values can still differ for `MAX`
with a condition outside its index, `IN` of a column without a key, and derived tables that are correlated, merged or have a
large `LIMIT`.

**Test:** `upsert_sources.test` and `upsert_subqueries.test` in `tests/sql/answers`.
`test_filtered_maximum_of_an_upsert_includes_its_earlier_rows` is expected to fail.
