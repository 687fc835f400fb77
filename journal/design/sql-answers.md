# How SQL answers are checked

## Problem

A planner fault usually gives a plausible wrong answer, and only for some placement of the rows.
Expected results that the planner's author writes share the author's misunderstandings.

## Method

The runner speaks to an in-process aggregator or to any server, so the same script takes its
expected lines from MySQL 9.6 and then runs with 1, 2 and 16 partitions. It goes through the wire
protocol, the literal normalizer and the plan cache, because a plan that is right for a constant can
be wrong for a parameter. The sample of SQLite's corpus passed on its first run except for the 33
records that MySQL refuses too, but it never varies the shard key. So a generator adds random shard
keys, global indexes and reference tables under nested outer joins, subqueries and writes.

## Results

| Run | Differences | Cause |
|---|---|---|
| 364 scripted records | 2 | Refused routes; see `slot-plans.md`. |
| | 1 | A recursive step silently truncated a string to the first block's length. Letting it grow was wrong too, because the result's metadata then understated the length; a step now assigns as to a column, with MySQL's errors. |
| 120 seeds of 500 queries, numeric columns | 12 | All with `INTERSECT` or `EXCEPT`. For the 11 where it is the outermost operation, combining MySQL's own results for the operands gives Twinleaf's answer. |
| 200 seeds, mixed types, `UNION` only | 3 | `COALESCE(decimal, integer)` as a string had the decimal's scale. Fixed; see `differential-testing.md`. |
| | 1 | MySQL dropped an equality in a nested outer join, as the table's 11 rows show. |
| 603 files of SQLite's corpus, 5,739,344 records, 4 and 16 partitions | 60 | All refusals: triggers (23), joins of 62 to 64 tables (36), `DROP INDEX` without `ON` (1). The other 19 files, of `index/between` and `index/in`, were not available. |

## What the corpus does not find

The whole corpus found nothing that the sample had not: it has few types and no session state. About
120 statements of the kind that applications send, run beside MySQL, found over 30 refusals. Those that
stop common software were implemented: `GET_LOCK` (migration tools), `SQL_CALC_FOUND_ROWS`
(pagination), `PREPARE` (conditional migrations) and `CREATE TABLE ... SELECT`. None of the
alternatives below was built or measured.

- `GET_LOCK` could be a row lock on a leaf, but a failover would release it while its connection
  continues. It could be a catalog entry, but that needs a master and a way to remove the entries
  of closed connections. Claims in the aggregators' memory have exactly the connection's lifetime,
  and cost a broadcast for each attempt.
- `CREATE TABLE ... SELECT` under the final name would expose an empty table, and dropping it after
  an error could delete other sessions' rows. So it uses a temporary name.
- `SQL_CALC_FOUND_ROWS` could discard rows on the aggregator, but then every row is sorted and sent.
  A separate `COUNT(*)` is aggregated on the leaves, and the page keeps its `LIMIT` plan.

## Wrong guess: MySQL as an oracle

Most differences were MySQL's. Besides those above, it returned one row too few for `EXCEPT ALL`,
missed `'ap😀'` for `LIKE 'AP%'` through an index, gave `MIN` of an `ENUM` in index order, and
evaluated an alias of `RAND()` twice. The random runs switch off its semi-join, materialization and
derived table optimizations, and the generator uses `INTERSECT` and `EXCEPT` only on request. The two
scripted records where MySQL is wrong hold the standard's answer, in a form that `--update` leaves
alone.
