# A subquery of an upsert read the wrong version of its table

**Found by** the search for other instances of [the same bug in UPDATE](update-reads-own-writes.md).

**Symptom.** From row 257 on, a correlated subquery of the target table in `ON DUPLICATE KEY UPDATE` saw the changes of
earlier rows.

**Cause.** The subquery saw whatever mutations a lookup of duplicates had sent.

**Fix.** Each subquery reads at the time that `docs/guide/sql.md` gives. For the latest rows, each duplicate first sends the
earlier writes. For older rows, the statement keeps its writes on the aggregator. That is impossible if it needs both,
or assigns a unique key of a referenced table, since foreign key actions need the writes on the leaves. Then the
aggregator evaluates a subquery in advance, or keeps a derived table's rows. Held writes and kept rows count against the
statement's memory.

The first fix held the writes for all subqueries. Two independent tests then found that MySQL reads some in advance, and
that the prediction of those ignored residual conditions, correlation and the value of `LIMIT`.

Of 49 compared forms, three still store another value: `MAX(key)` beside `COUNT(*)`, a key that is constant only through
a join, and `column IN (SELECT key ...)`. In those, MySQL's read time comes from its use of an index.

**Test.** `upsert_sources.test`, `upsert_subqueries.test` and `upsert_read_times.test` in `tests/sql/answers`.
`tests/differential/test_plan_dependence.py` shows two answers of MySQL.
