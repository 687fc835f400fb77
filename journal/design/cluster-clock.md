# Snapshots from a cluster clock

## Problem

The snapshot of a REPEATABLE READ transaction was pinned on every leaf thread. A transaction with one point read cost 31
to 35 times as much CPU time on 200 leaves as on 4. An [earlier attempt](lazy-snapshots.md) read from a history at the
aggregator's timestamp, and gave wrong answers under clock skew: a leaf that the reader had not contacted committed below
that timestamp.

## Options

All but the last were rejected on paper.

| Option | Verdict |
|---|---|
| Share one round of pins among transactions | A lone transaction costs as much as before, and all wait for the slowest leaf |
| A timestamp oracle | A round trip before every commit, and another before its acknowledgement |
| Leaves poll a clock | Ten percent of drift needs a sample that is a few milliseconds old, so nearly every write would poll |
| Five clock servers that always run, with bounds from a majority | A silent server delays nobody. But every coordinator polls five nodes, also without any snapshot. It needs slewing and a protocol to replace a server, and still needs generations for the loss of a majority |
| **One server, only while snapshots are frequent, with pins as the fallback** | Chosen |

Scans under READ COMMITTED need pins anyway, unless the clock always runs. With that fallback, the clock need not be
available, and one mechanism handles every failure: end the generation. A cluster without frequent REPEATABLE READ
transactions sends no poll and keeps no history.

The choice has three costs. A silent server delays writes once, by about 200 ms. Rare transactions still pin, and so do not
survive a failover. And the code for pinned snapshots stays.

## Decisions within the design

- **Leaves enforce the protocol, and invite coordinators.** The first plan was that the server tells all aggregators. But the job
  threads of leaves are coordinators too, and a paused aggregator can return at any time. Now a coordinator that sends nothing is
  of no concern, and one that has not joined delays only itself.
- **No leases.** With leases between the server and the leaves, no snapshot would ever be refused, but one silent leaf would stop
  the clock. Instead a leaf ends its interval at a lower bound of the cluster time.
- **Intervals are logged.** With intervals in memory, a replica that is still enrolled could be promoted after its primary had
  accepted writes from outside the generation, and would hide them.
- **Hybrid clocks ignore the wall clock in a generation.** Otherwise every reply of a leaf would wait for that leaf's skew.
- **The history follows applied records,** not the primary's write sets. Replicas then have it without further messages.
- **Reads still raise the logged ceiling.** Without that, a new primary would need a fresh upper bound before its first write,
  which a dead server cannot give. So a read of a partition that has been idle for 200 ms waits for one sync.

## Measured

All nodes ran on one idle 32-core AMD EPYC machine, with one PyMySQL client and the keys of two pairs. The table has the CPU
time of all nodes for one transaction, less their idle rate, in ms. Each range is of three runs, and the versions alternated.

| Transaction | Pinned, 4 leaves | Pinned, 200 leaves | Clock, 4 leaves | Clock, 200 leaves |
|---|---|---|---|---|
| One read | 1.35-1.43 | 42-50 | 0.55-0.63 | 0.62-0.87 |
| Three reads | 1.49-1.58 | 47-49 | 1.04-1.17 | 1.20-1.48 |
| A read and three writes | 3.11-3.27 | 50-58 | 2.37-2.52 | 3.32-3.41 |

In that version, the median latency of one read on 4 leaves rose from 0.51-0.60 ms to 0.85-0.95 ms, probably because most first
reads waited for a timer. A waiting statement now polls after 0.4 ms instead of 2 ms, and a delayed poll no longer raises the upper
bound. These two changes were measured only together, across unrelated commits and on a busy machine: from 1.04-1.12 ms to 0.41-0.56 ms.

`python3 -m bench.repeatable_read` runs the marketplace with its reads in transactions, on 200 leaves, 400 partitions and 4
aggregators. No run had an error.

| Version | READ COMMITTED, statements/s | REPEATABLE READ, as a share of the preceding run |
|---|---|---|
| Before the two changes, idle machine | 49,049; 51,028; 50,193 | 89%, 94%, 88% |
| After them, busy machine | 47,203; 44,282; 44,912 | 94%, 95%, 102% |

While the clock is stopped, the ordinary marketplace on 4 leaves takes 45-46 µs of CPU time for each statement, against 41-50 µs
without this design. That was on a busy machine, which cannot resolve 3%. The cost to READ COMMITTED while the clock runs has not
been measured.

## Checks

Each of 14 safeguards was removed in turn: the waits, the raised clocks, the deferral of requests, the logged intervals and the
search of later segments. At first six removals failed no test, the random ones with drift and steps included. Once every node
has joined, the waits are shorter than a simulated round trip, so nothing depends on them. The tests now let a coordinator join
with a clock that is 50 to 200 ms ahead, and every removal fails at least one.

The first version dropped its whole history at the first tick, because the retention was measured from the oldest tick so far.
