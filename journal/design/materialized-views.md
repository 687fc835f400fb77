# Materialized views as a log and stored groups

## The problem

The marketplace's dashboard "stock by category" reads every row of `inventory`. At 343 ns a row, 15 TB of such rows every 3 s would take
3,300 cores, against 130 for all other traffic. No faster scan closes that gap, so the cost has to follow the groups.

The hard part is `MIN(stock)`. Checkouts subtract from `stock` as [concurrent increments](concurrent-increments.md), which do not know the
row that they apply to, and which commit out of timestamp order.

## The options

Only the last was built. The figures of the others are estimates.

| Option | Result |
|---|---|
| Writers update the group's entry | All writers of a category wait for each other until their commits end |
| Writers increment the group's entry | No waits, but it cannot remove a minimum, create a group, or move a counter's row between groups |
| Summaries of key ranges, recomputed when a row in them changes | Exact for any aggregate, but one random write costs a range of rows and then every group at each level of the tree |
| Commits record only row keys, and the view keeps a copy of each row's input | Needs no old rows, but stores a second table and reads and writes it for each change |
| Writers log old and new input rows or operands, and a background merge applies them | Chosen. A write is one more key without contention, and a reader adds the unmerged entries itself |

## Decisions within that design

- **The log is ordered by time, not by row key.** Row order would put a counter's entries together, but every scan would pass all deleted
  entries since the last compaction. Time order allows a start key. The entry of an open transaction can be older than merged ones, so the start
  advances only under a range lock.
- **Writers evaluate no expression.** They copy columns. So a view cannot make a write fail, and write plans need no binding of the view.
- **A group stores a sample row** instead of its key values. A query then needs no rewriting at all, only a proof that it reads columns through the
  keys. The same holds for a time range between two buckets.
- **Every `ViewScan` has a fallback.** Plans are shared between literals, so whether `status = ?` is the view's filter is known only at run time. The same
  fallback serves unbuilt partitions, other time zones and write conflicts. That made restores and type changes a matter of a new storage id.
- **Minimums use counts of all distinct values.** Keeping only the lowest few would be smaller, but a queue that deletes its minimum would rescan the table again and again.

## Measurements

`python3 -m bench.materialized_views`: 1M items, two leaves with two threads, 30,000 statements/s, three runs on 32 idle cores. The CPU time is that of all nodes
for each statement, merges included.

| Load | Without views | With views |
|---|---|---|
| The dashboard on an idle cluster | 14.4, 20.6, 19.3 ms | 1.6, 1.6, 1.9 ms |
| Marketplace with three dashboards a second | 63.7, 59.6, 57.4 µs | 56.0, 59.8, 59.5 µs |
| Checkouts of one item | 68.8, 69.3, 69.6 µs | 72.8, 70.1, 80.8 µs |
| Autocommit updates of one row, each of which changes a view | 47.0, 52.0, 46.4 µs | 83.9, 90.3, 93.3 µs |

These runs had the first version of the merge, which advanced the log's start with a locking cursor over each entry. That cursor reads again whenever the partition
has released a lock meanwhile, which is the suspected cause of the last line. The merge now deletes first and locks the range in one step. One run of that
version on a busy machine gave 46.3 and 53.4 µs for the last line, so it still misses the target of 10%. The largest item of its profile is RocksDB's memtable, which
gets a put and a deletion for each entry on both copies.

A query of 50 groups took 1.1 ms with 32,768 rows and with 2M rows, also on a busy machine. No larger table was measured.

## What failed

Ranges of a time column were first matched with buckets of months and years too. A comparison of 1,498 random queries with and without views found two wrong answers:
`'2026-02-00'` is in the bucket of February, but precedes `'2026-02-01'`. Ranges now use only buckets of a day or less.

A batch with increments reads the rest of the log to find the next change of each row, so a backlog takes quadratic time. Merging from the newest entry would avoid that, but
the groups would then hold no version of the row that the older increments could be resolved against. Such batches are now eight times larger instead, and skip the entries of other
rows by a hash. The time is still quadratic: a million entries in one partition take 31 passes instead of 245.
