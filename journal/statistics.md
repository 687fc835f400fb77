# Statistics and costs

## Problem

With guessed sizes, 17 to 33% of generated queries read over ten times the rows that MySQL 8.4 reads.
Scans could change their index [at run time](index-choice.md), but a join could change neither its order
nor its method. MySQL sees the values of each execution. Here one cached plan served all of them, planning
may not need the master, and a statement that is routed by its key must not get slower.

## Sampling

| Option | Verdict |
|---|---|
| Scan one partition, which is a uniform sample of the shard keys | Not built. It is 4.7 GB at the target size, for each of 40 aggregators |
| Size estimates and random blocks from the row store | Not built. Each store, the simulator's too, would need them |
| The master samples, and publishes in the cluster map | Not built. Each refresh would be a consensus round and a new map on 240 nodes |
| Stochastic enumeration over key ranges | Chosen. It needs only seeks, and their number is logarithmic in the rows |

The sampler halves a key range between its first and last key, and follows 128 weighted ranges of each level.
It also looks up 16 sampled values in each index, because 500 rows of billions show no repetitions. A value
that repeats in only one partition is not scaled up, since it may depend on the shard key.

For seven tables of 5,000 to 1.2 million rows in 32 partitions, the row counts were within 7%. A sample took
3 to 7 ms of CPU time on all nodes together for 5,000 rows, and 14 to 21 ms for 200,000 and for 1.2 million.
Larger tables were not measured. The refresh interval grows with the seeks, which limits each table to ten
seeks a second for each aggregator.

## Plans and values

| Option | Verdict |
|---|---|
| One plan for average values | It cannot tell `state = 'closed'` (0.1%) from `'open'` |
| Keep the plan of the first values | One unusual execution would decide for all later ones |
| Plan each execution | Too slow for short statements |
| A plan for each class of estimates | Chosen |

A plan records the conditions that it estimated. Each execution looks them up in the histograms, and the
logarithms of the results extend the cache key. That also replaces a plan when its statistics change, and
only then. For two conditions and 32 partitions the cost is within the noise: 194, 221 and 206 µs of
aggregator CPU time, against 185, 234 and 193 for a table too small for statistics, on a loaded machine.

Every statement is first planned with guesses. If all its calls are routed by key, that plan is final, so
such statements cause no sample and pay one test of a pointer.

## When estimates are wrong

- Lookups change to a hash table once they have cost as much as it would. The cost is what the leaves report,
  because the estimate of a lookup with `LIMIT 1` is far too low if nothing matches.
- Below a limit, the first page and batch have the estimated size, and a lookup returns only its first matches.
  It is repeated with eight times as many if that was not enough. Otherwise one seller with a million items
  is read in full for a page of ten.
- A plan that needs a later table's filter to pass early is charged up to 16 times its estimate.

## Measurements

`python3 -m tests.differential.rows_read --workload W --first-seed 9000 --seeds 4`: of 1,200 queries, those that
read over ten times MySQL's handler reads, beyond one row for each partition of a call. These seeds were not used
before. The last column is the first run of a generator that was written after the planner had been tuned to
the ones above it, on 900 queries and 4 partitions.

| Workload | Guesses, 4 partitions | Now, 4 partitions | Now, 32 partitions | When its shapes were new |
|---|---|---|---|---|
| `access_paths` | 17.3% | 3.2% | 5.3% | |
| `marketplace` | 26.3% | 1.4% | 3.8% | |
| `listings` | 18.9% | 0.3% | 1.6% | 9.6% |
| `compositions` | 32.8% | 0.2% | 7.4% | 27.3% |
| `summaries` | 19.7% | 0.9% | 2.8% | 14.2% |

The target was 1% on new shapes, and it is missed. Each new generator found two to seven shapes without a
rewrite, and a further one probably would. Statistics do not help there.

| Step, on the seeds that it was tuned to | Before | After |
|---|---|---|
| Statistics, costs, the change of method, contradictory conditions (`marketplace`, of 900; not measured apart) | 222 | 56 |
| A margin for limits, batch sizes for each step, `OR` that rejects NULL (not measured apart) | 56 | 30 |
| Only the first matches of a lookup, with a wider margin | 30 | 10 |
| `IN` as `EXISTS` in any position (`listings`) | 86 | 2 |
| Ranges under `NOT`, `EXISTS` with a limit, limits into derived tables (`compositions`) | 246 | 3 |
| Table conditions from `OR`, `MIN` and `MAX` beside a subquery (`summaries`) | 128 | 17 |

What remains is mostly a few hundred rows against a few dozen. Each leaf thread returns its own first rows
for an ordered limit, and reads several times as many to find them; that is the rise with 32 partitions.
Locking reads with a limit take up to three passes and use no loose scan. MySQL does not count the entries
that its index condition pushdown rejects: without that feature, 24 queries instead of 36 were over the limit.

Of the 83 short statements over 3 million rows, none is over its time limit on an idle machine with 8 cores.

## What went wrong

- Sums of guessed costs chose worse join orders than the fewest guessed rows did: two statements took 1.4 s
  until their tables were sampled. Without statistics the old ranking decides.
- A floor of 0.1 rows on every estimate made a filter that passes 1% look like 10%. It now applies to costs only.
- Counting only the most selective join condition suits a composite key, but across two tables it made a cross
  join look cheap.
- The first version pushed the statement's limit into the last lookup. It confused that limit with a batch size,
  and lost rows; the differential test showed it. Repeating a lookup is right for any limit, and serves every step.
