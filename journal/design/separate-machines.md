# The full topology on separate machines

## Question

Does the cluster reach 1.2M statements/s from 25,000 connections on 480 cores, within 10 ms for reads
and 20 ms for writes, and does its cost per statement stay flat as it grows? `docs/performance.md`
has the set-up and the figures. This entry has what went wrong on the way.

## The first runs, with release 0.1.0

Aggregators, leaves and clients each had their own machines, 114 in all.

| Size | Offered | Served | Read p50 / p99 | Bare UDP round trip, p50 / p99 |
|---|---|---|---|---|
| 1/10 | 20k/s | 20k/s | 5.4 / 16 ms | 2.2 / 5.7 ms |
| 1/10 | 60k/s | 60k/s | 9.6 / 26 ms | 3.4-4.4 / 8-13 ms |
| 1/10 | 120k/s | 120k/s | 14 / 33 ms | 4.9-5.6 / 12-15 ms |
| Full | 800k/s | 630k/s | queue grows | 18-22 / 32-33 ms |
| Full | 1,200k/s | 614k/s | queue grows | not measured |

Wrong guess: the tenth carried its share of 1.2M/s, so we expected the whole to do so. The test
machines pass all traffic through a user-space tunnel, whose cost grows with the number of peers. At
full size its two processes took 1.1 to 1.5 cores on most machines, and a bare round trip took 20
ms. A statement needs two round trips, so 25,000 connections can complete 25,000 / 0.04 s = 625k/s,
which is what we saw. Twinleaf used 82 of its 460 cores then. Even at the lowest load, two bare round
trips at their p99 exceed the read limit.

## The hottest item

A checkout decrements the stock first and holds that lock for five more round trips. With Zipf 0.8
over a million items the top item is in 1.3% of the lines, which is 500 per second at 1.2M
statements/s; a lock that is held for 20 ms allows 50. No database that locks the row can serve
that, so these runs buy items with exponent 0.5. At the full topology's 190 ms per checkout even
that top item saturated: 347 checkouts ended with a lock wait timeout. Release 0.2.0 lets such
transactions share the row.

## Clients beside their aggregator

If the tunnel sets the figure, a statement should pass it once. With the clients on their
aggregator's machine, the ceiling is where the tunnel's one thread saturates:

| Machines | Highest rate | Bare round trip there, p50 | Tunnel's CPU |
|---|---|---|---|
| 45 with 8 cores: 2 aggregators or 8 leaves each | 820k/s | 19 ms | 0.77-0.98 cores |
| The same, with two cores kept free of our processes | 910k/s | 19 ms | 0.76-0.98 |
| 80 with 6 cores: 1 aggregator or 5 leaves each | 950-980k/s | 13-20 ms | 0.51-0.91 |

The first two rates include the backlog of the warm-up, so they are a little high. Packets cannot be
merged: a link carries about 60 messages a second. Pure acknowledgements are about 1% of them.

These runs used the real checkout skew of 0.8, which shared counters allow. They found three faults
that no run on one machine had shown, because there a checkout takes 1 ms instead of 60 to 200:

| Symptom | Cause | Change |
|---|---|---|
| Checkout p99 of 7 to 10 s for a whole run after a start | Each of 80 aggregator threads had to learn that it may share the row, and the queue of those that had not yet learned kept the rest out | The leaf learns, from any aggregator's commits. The p99 became 136 ms |
| At 900k/s, one leaf "did not answer" for over 40 s | Work that grew with the waiters of the hottest row | Constant work per waiter, and a bounded queue |
| At 900k/s that leaf ran at 76% CPU against 30% for the others, and twice halved the cluster's rate for 2 s | Each read of the hot row pinned all writes in flight of its partition | The reads of one iteration share a snapshot. Later runs at 800k to 1,200k/s had no such error; that leaf was not profiled again |

## A rehearsal of release 0.4.0 at a tenth of the size

**Question.** On one machine with 32 cores, 240 nodes saturate near 150,000 statements/s, and a round trip takes 0.3 ms. So that machine
cannot show what happens when each aggregator has 2,500 TLS connections, 30,000 statements/s and several milliseconds to its leaves. Do
4 aggregators and 20 leaves then carry their tenth of 1.2M statements/s through the brief's failures, without a growing queue or errors on
healthy pairs? Eight machines are the fewest that give each one the load that it has in the full cluster.

**Result** of one run of `bench.separate_machines`, for 300 s on eight machines with 6 cores each, with 120,000 statements/s offered:

| Period | Statements/s | Errors |
|---|---|---|
| The first 160 s, with a 4 s stall of one leaf and the loss of another | 119,600 | 3,714 retryable ones, within 1 s of each fault |
| After the master was killed during a promotion | 90,000 | 4,100 retryable ones, and lost connections |
| After a second aggregator was killed | 60,000, and later 140,000 with the backlog | Lost connections |

No error named a partition of a healthy pair, and `verify` found no violation. A statement took 54 µs of CPU on the aggregators and 41 µs
on the leaves. The median read took 22 ms, beside a bare round trip of 6 ms (28 ms at p99).

The clients of the two killed aggregators completed almost nothing for 90 s and 30 s, so 2.4 million operations were never sent. The likely
cause is the load generator, and is not confirmed. libmariadb performs TLS handshakes synchronously, and each process starts all of its 833
connections at once, so they wait for each other. Those connections were lost again about every 13 s. That stall has since been
[reproduced on one machine and fixed](../bugs/fixed/clients/load-generator-blocks-in-handshake.md), and the run has not been repeated.

## Mistakes in the method

- Each client machine ran `verify` as soon as its own run had ended, while others were still
  finishing checkouts. Nine of the first ten to finish reported orders with a payment and no order
  row, because `verify` reads the tables one after another. With all runs ended, all 24 found the
  same 7,175,384 orders and no violation.
- Two client machines had slow tunnels and fell behind their schedule, by 40 s and 145 s. The
  highest p99 of any machine therefore shows only their queues, and the plot uses the median.
- The quarter-size cluster was shut down while one client machine was still finishing, so that run
  has connection errors in its last second. Its CPU figure was taken before.
- After the second power-loss test, `verify` reported about 170,000 violations on 39 of 40 client
  machines. `load` clears the ledger only on its own machine, so the others still held entries of the
  previous data set. With the files from before the new cluster's start moved aside, none had any.
- A 30-minute saturation run of 240 nodes on one machine ended after 648 s, without a promotion,
  when 200 logs of 137 MB had filled its 32 GiB disk. The nodes exited with that message, as they
  should. A log was checkpointed at 128 MiB, whatever the size of the data. It now follows the memory
  limit, and the same run ended normally with 2.4 GB on disk.

## Power loss and partitions

On the tenth-size cluster at 30,000 statements/s we cut the power of one leaf machine, of all leaf
machines, and of all leaf and aggregator machines, and cut off one leaf machine in both directions
and another in one. The disks dropped unsynced writes. `verify` found no violation in 170,250 ledger
entries, no write had an unknown outcome from the server, and all 320 partitions had equal copies.
After the aggregators' power loss the load generator stayed at a third of its rate until the run
ended 12 s later. It has no statement timeout, so we assume that most of its connections were still
waiting for the dead machines; this was not examined.

At commit 95bf824 the full cluster lost the power of one leaf machine and then of all 40, at 300,000
statements/s. It served again 3 s after the leaves were started. No write had an unknown outcome,
`verify` found no violation in 450,000 ledger entries, and all 3,200 partitions had equal copies.

## Larger than memory, and the cascade

The first 30-minute write run with the page cache fell from 16,200 to 10,600 updates/s, which looked
like compaction debt. It ran while the 80 other machines were busy, and its steal time was not
recorded. Two more runs rose instead, from 9,500 to 11,900 and from 6,700 to 9,500, and their slow
minutes were mostly those with the most steal time. `docs/performance.md` gives all three.

In two of three runs of `bench.cascade` at 45f8df6, the `verify` just after the load was refused with
"the leaf is overloaded", so those runs checked no data and printed no figures. Release 0.1.0 completed
all three. The cause was not examined.

## Simulator seeds

The same machines ran seeds 1 to 100,000 and 86 seeds with 240 nodes at commit 286ea31, and after the
last protocol fixes seeds 100,001 to 200,000 and 42 more with 240 nodes. None failed.
At commit 95bf824 they ran seeds 400,001 to 424,000, and seeds 100,000 to 147,999 of the transaction
layer's `RandomFaultTest`. None failed.
