# Fewer partitions and rounds for each read

## Problem

A range of ten primary keys ran at a third of PostgreSQL's rate, and an `IN` list of 1,000 keys at 0.6
times. The range was a seek in every partition. Every shard received, encoded and sorted all keys of the
list, and then built a sorted copy of the list for the filter. With 3,200 partitions, a lookup in a local
index took two rounds to 200 leaves, and a scan of a few rows two thread hand-offs on each.

## Keys

| Option | Verdict |
|---|---|
| Rewrite `IN` as a batched join in the planner | Not built: it changes orders and costs, and does nothing for ranges, whose width a plan does not know |
| Send each partition the indexes of its list items | Not built: every shard would still receive all parameters |
| Evaluate the key intervals on the aggregator, and send each partition its own (chosen) | One mechanism for lists, row lists, disjunctions and integer ranges, in `UPDATE` and `DELETE` too |

A plan holds two programs. The routed one has no ranges, and no `IN` filter if the keys imply it. The
other runs when a value gives no key, or a range has more than two values for each partition. That factor
is an estimate and was not tuned.

## Rounds

Short reads already took one round at the coordinator's timestamp ([snapshots](snapshots.md)). A scan
could not, because it cannot start again after its first chunk. But a leaf knows at its start whether any
write in its partitions can be above the timestamp. If none can, the scan cannot fail that way, and
streams. Otherwise the call fails before any output, and the coordinator pins a snapshot.

Under steady writes a wide read nearly always meets one, so a plan pins in its first 4 runs and in the 16
after a conflict. A dashboard that runs rarely therefore still takes two rounds, and wastes none. Reading
older rows in one round would need stored versions and a bound on clock skew.

A round yields the aggregator's thread after every 24 requests, so that short statements do not wait for
200 sends. Its effect on their p99 was not measured by itself.

## Threads

A read starts on the shard's loop, with a budget of about 0.4 ms, unless its program's last runs there
were long: one for a scan, three for a read that the planner expects to be short. Before, a scan always
moved to a scan thread, and a long range could run up to five times, with a pin in between.

## Measurements

An idle 32-core virtual machine, 8 server cores, 32 partitions, 32 connections. Three alternating runs of
commits 2bc9233 and 9c0a950, which both have the page cache: calls/s, their range, and server CPU.

| Call | Before | After |
|---|---|---|
| `IN` list of 1,000 keys | 791 (647-818), 5.2 ms | 5,490 (4,880-5,540), 1.25 ms |
| Range of 10 rows | 54k (51-60k), 121 µs | 65k (58-67k), 95 µs |
| Result of 100,000 rows | 145 (136-147), 46 ms | 158 (139-172), 44 ms |
| Range of 1,000 rows | 10.4k (10.1-12.1k), 535 µs | 10.3k (9.9-10.8k), 554 µs |
| Local index, 10 rows | 51k (47-56k), 121 µs | 52k (43-56k), 125 µs |
| `IN` list of 10 keys | 64k (60-70k), 102 µs | 66k (57-67k), 95 µs |

Only the first line, and the CPU of the second, is beyond the noise. We expected more of the short range,
but with cheap seeks most of its cost is the messages to four shards. Before the page cache, routing took
it from 792 to 131 µs on a shared machine.

3 aggregators, 200 leaves and 3,200 partitions on 16 cores of a shared machine, one connection, 9,999
rows and no writes. One run of 100 statements each: median latency, and the CPU of the aggregator and all
leaves. "Before" is release 0.1.0, so the difference includes the page cache and other work.

| Statement | Before | After |
|---|---|---|
| `SUM` over the table | 14.3 ms, 113 ms | 6.8 ms, 40 ms |
| Local index, 10 rows | 12.5 ms, 75 ms | 8.0 ms, 39 ms |
| Range of 10 rows | 12.2 ms, 75 ms | 0.5 ms, 1.2 ms |
| `SUM` over an `IN` list of 1,000 keys | 27.6 ms, 266 ms | 7.3 ms, 33 ms |
