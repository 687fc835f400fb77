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

**Large messages.** Beside rows of 12 and 60 MiB, stack samples showed the aggregator's loop copying a
complete message (60 ms), doubling its input buffer (43 ms) and freeing the copies (36 ms), at about 1 ms
per MiB of new pages. The payload is now appended as it arrives, to a buffer with the largest possible
capacity, and a worker frees it. A leaf yields between its four copies of a row. The longest iteration fell
below 20 ms on the aggregator, and from 38 to 26 ms on leaves. In alternating runs the gap fell from 0.24,
0.13 and 0.18 s to 0.16, 0.12 and 0.12 s; the monitoring clients' own pauses are up to 0.06 s.

With 2 GiB, leaves accept the rows of 60 MiB, and the gap was 0.52 s. A checkpoint that copied the staged
parts took 300 ms, so checkpoints now wait for large commits. That iteration is gone, but the gap is not
(0.45 and 0.61 s): one copy of the row takes 60 to 230 ms. That needs one shared buffer from the request
to the write set, and a write to the memtable outside the loop. Not built.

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

**Small limits.** At 128 MiB, leaves exceeded the limit beside locking reads and idle transactions. The
program takes 41 MiB, of which 32 are its files. Peaks after each change, as a share of the limit:

| Change | Four leaves, all scenarios, one run | Two leaves, those two loads |
|---|---|---|
| None | 114% | 107 to 111% |
| A store of 20 MiB instead of 60 | 101% | |
| A locking read's result does not double (from here, with background load) | 100% | 95 to 105% |
| No checkpoint during a large commit. A wrong guess | | 97 to 108% |
| The store's batches count as releases. A replica had none, and kept 45 MiB of freed pages | 101% | 79 to 89% |
| No freed pages are kept under limits below 256 MiB | 89% | |

The last change may cost a little: the marketplace ran 33,200 to 40,400 statements/s at 255 MiB, and 35,500
to 39,900 at 256 MiB, in three alternating runs of 5 s.

Unread results get half of the budget, and the smallest window once they hold an eighth. Dropping stalled
clients early would free more, but `net_write_timeout` promises them 60 s. The reserve for short
transactions is guaranteed per shard, even while the budget is exceeded: values and output account for
themselves after their allocation, and that overshoot must not fail a checkout.

The results are in [the manual](../../docs/operations/resource-limits.md).
