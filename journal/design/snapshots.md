# Snapshots across leaves

## Problem

A read of several partitions must see every acknowledged write and all or nothing of each transaction,
with no timestamp service and no bound on clock skew. Point reads and writes should pay nothing for it,
which rules out stored row versions.

## Options

| Option | Verdict |
|---|---|
| Versions in the row store | Every write and every point read pays, and old versions need collection |
| Two rounds: pin and collect clocks, then read at the highest | Kept for scans and REPEATABLE READ. It never restarts if all partitions are pinned, so dashboards progress under any write load |
| One round at the coordinator's timestamp, restarting on a conflict | Added for short reads |

The first version had only the two rounds. A statement with several steps, such as a lookup through a
global index, does not know its later partitions, so it pinned all of them: 400 messages on 200 leaves
for a two-row lookup, and a wait for any frozen leaf. Now each step reads at one timestamp, and each
partition remembers its last 32 write sets, only to detect that a row that was read has changed since.
A conflict, or a long read, restarts the statement with a pinned snapshot. A read of two leaves is 4
messages instead of 8.

A restart is impossible once rows have reached the client, so a query holds back up to 1,024 rows while
it is unpinned, and restarts if it has more. Keeping old rows for a while instead, and pinning late,
was rejected on paper: without a skew bound, a late pin cannot tell a write that was acknowledged before
the statement from one after it, so a long result could still fail halfway.

Scans of one step later got the single round too, when no write is in their way ([fan-out](fan-out.md)).

A snapshot of some partitions can miss a commit whose timestamp came from a leaf outside it. Restarting
whenever a transaction that was prepared at the pin commits later would starve readers of hot rows, so
the first round waits up to 20 ms for such transactions, and their timestamps count.

## The ceiling

A new primary must not stamp a prepare below a snapshot that its predecessor served.
`SnapshotWithoutSafeguardsTest` shows the torn read.

- Pure Lamport clocks would need one ceiling record per term, but would let a snapshot show the second of
  two consecutive writes without the first whenever they go through different aggregators.
- A ceiling of the timestamp plus 8 s compounds: each move starts at the last ceiling, so a rolling
  restart of 200 leaves would put the clocks nearly an hour ahead.
- The wall clock plus 8 s, with a new primary that jumps to it, was released in 0.2.0. It was wrong: see
  [the order of commits](commit-order.md), which has the present rule.

## Cost at 200 leaves

3 aggregators, 200 leaves and 3,200 partitions on one 32-core machine that other work kept at a load of 30
to 50; one PyMySQL connection; a table of 10,000 rows with a global unique index.

| Statement | p50 | Aggregator CPU |
|---|---|---|
| Primary key lookup | 0.56 ms | 0.14 ms |
| Global index lookup (two steps) | 0.67 ms | 0.17 ms |
| `IN` list of five keys | 1.06 ms | 0.30 ms |
| `SUM` over all partitions (six runs of 100) | 20 to 34 ms | 13 to 17 ms |
| Update of one reference row | 93 ms | 25 ms |

Three quarters of the aggregator's time for the `SUM` is in its 400 `send` calls, each of which wakes a
sleeping process; the transaction layer takes a tenth. So only fewer rounds or cheaper sends can shorten it.

## Planned moves

The black-box fault test found error 1213 in 2 ms REPEATABLE READ transactions during a rebalance, which
the simulator's workloads accept as a retryable error. There were four causes: a partition between two
primaries was left out of the snapshot; a partition could move between the two rounds, with a ceiling below
the timestamp; a prepared transaction moved away before the snapshot learned its outcome; and a stopped leaf
exited with open snapshots. Now the first round repeats while a partition is moving, a drain waits for
prepared transactions and for the second rounds, and a leaf waits for its snapshots before it exits.
