# Heavy clients

## Problem
In 0.2.0 one client could stop all others. With `--memory-limit 512mb`, beside point reads and writes:

| Client | Effect |
|---|---|
| 16 clients with `(a, b) IN` of 10,000 rows | False failovers, 5 to 11 s without point traffic |
| One statement of 9 MB | An aggregator thread stalled for 12 s |
| These, or 1,000 clients that never read their results | Nodes at 1.5 to 2.5 GiB |
| 300 idle transactions of 1 MB | Every one-row `UPDATE` failed with 1197 |

The loops counted *rows* between yields, and a row's cost had no bound. Memory had four separate limits,
which added up to more than the node's, and syntax trees, programs and results had none.
[Large commits](large-commits.md) were a third cause.

## Time
**Parsing and planning run on another thread.** Yield points in the parser, binder and optimizer were
rejected without a trial: every new loop would need one, and destructors cannot yield although freeing a
tree is linear too. The threads are a pool of their own at a lower priority, because the ordinary workers
serve the cache misses of point reads. The length of a text does not bound its plan, since views expand.
So a short text is planned on the loop with a small limit on steps, and again on a worker if it hits it.

**Expressions count their work.** A tree adds its node count once per evaluation, and a function with
long arguments adds an estimate from their sizes. Reading the clock instead would miss the real problem,
a single call that takes too long: by the time a clock shows that, the stall has happened. A call whose
estimate exceeds 2 ms runs on a worker. The first version missed the implicit conversion of text to JSON,
which is no call: parsing 2 MB held a loop for 335 ms. Doubling a buffer was another: eight runs of one
`UPDATE` doubled theirs in the same iteration and took 273 ms. Both were found by sampling stacks in loop
iterations that used over 50 ms of their thread's CPU time, which works on a busy machine too.

**Yielding is not enough.** 500 fibers that each yield after 0.5 ms make an iteration of 250 ms. Yielded
fibers therefore wait in one queue per loop, and two continue per iteration.

**Bursts defeat limits that learn.** 600 scans that arrived together each made their bounded attempt on
the shard's loop, because none had yet ended to show that the program is long, and each had the widest
window. The gap was 1.06 s. An attempt now counts when it exceeds its budget, which gave 0.3 s. The rest
was replies queueing behind chunks: dividing 2 MiB of window among a loop's scans gave 0.19 s.

**Long lists.** A row `IN` stays a disjunction of equalities, so that there is one set of comparison
rules, and the `OR` chains of object-relational mappers gain as well. A node for row `IN` would have needed
its own. If the list is a key, the routed intervals replace the filter, and the leaf gets no list at all.
Otherwise the `OR`, `CASE` or `IN` node sorts its branches after 16 linear searches in one run. The index
only selects candidates, which are evaluated as before. Building it during constant folding, as short `IN`
lists do, was rejected: that copies the tree, and covers only filters.

## Memory
| Option | Verdict |
|---|---|
| Admission by resident size | It is the goal's own measure, but the allocator's freed pages and growing caches would refuse statements at random, and tests could not reproduce it. Not built |
| The allocator's counters per fiber | Exact for parsing, but wrong for anything that another task frees, such as messages. It also notices only afterwards. Not built |
| One budget with explicit reservations | Chosen. A statement that cannot fit is refused before any work |

Peak resident bytes per token other than commas and parentheses, on the aggregator and on each leaf with
two threads, one run each:

| Statement | Aggregator | Leaf |
|---|---|---|
| `id IN` of 300,000 | 1,405 | 24 |
| The same on a column without an index | 908 | 905 |
| `(id, n) IN` of 140,000 | 1,793 | 1,816 |
| `OR` of 70,000 pairs of equalities | 621 | 505 |
| `CASE` with 140,000 branches | 410 | 370 |
| `INSERT` of 300,000 plain rows | 141 | 138 |

One factor of 1,024 admitted lists that did not fit and refused an `INSERT` of 3 MB, so list items have
their own. Those figures are high: an item is a syntax node, a bound node, a comparison and several copies
of a key range. A list as one array parameter would need a tenth, and is the next step if such lists matter.

jemalloc keeps freed pages for ten seconds, per thread, so the budget alone does not bound resident
memory. Each release of an eighth of the budget now purges the arenas.

Unread results get half of the budget, and the smallest window once they hold an eighth. Dropping stalled
clients early would free more, but `net_write_timeout` promises them 60 s. The reserve for short
transactions is guaranteed per shard, even while the budget is exceeded: values and output account for
themselves after their allocation, and that overshoot must not fail a checkout.

The results are in [the manual](../docs/resource-limits.md).
