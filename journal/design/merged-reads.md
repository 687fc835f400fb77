# Merged reads

[The manual](../../docs/internals/admission.md#merged-reads) has the rules and defines the invariants H1 to H3.

## The problem

One key has the capacity of one leaf thread: about 200,000 point reads a second, or 25,000 pages of 600 rows. A flash sale exceeds that, and no placement helps.

## Options

| Option | Verdict |
|---|---|
| A cache on the aggregator | Every write would have to invalidate up to 320 threads before it is acknowledged, or reads would be stale |
| Reads from the replica | At most a factor of two, and the replica would need to know the commit position |
| Join a call that is in flight | That call can have read before a write that was acknowledged before the joining read began |
| Join the *next* call | Chosen. No read is stale, writers notice nothing, and the protocol does not change |

Merging can add a round trip, so it needs a hot key. Allowing two calls in flight would halve that delay without any test for hotness. But the window of an overloaded leaf with
320 links is one call, so the second call would be refused together with its whole group. One call in flight needs the test: 16 overlapping reads, or two on an overloaded leaf.

A call's arguments included the statement's time and a random seed, so no two were equal. A program that uses neither now gets a zero seed, and the time in whole seconds, which a
conversion from `TIME` needs for the date. The merger then compares bytes, and knows no SQL.

Errors are not shared. The first member may have been killed, or refused as a new statement while another member belongs to an admitted transaction.

## Results

One run of each case, on 8 cores of a shared virtual machine, with four aggregator threads.

| Case | Without merging | With it |
|---|---|---|
| One page of 600 rows, 200 connections in a closed loop | 25,000/s | 83,000/s |
| The same page from 24,000 connections | 18,000 to 20,000/s | 116,000/s. The aggregators are saturated, and the leaf is 10% busy |
| Half of all reads on one row, with leaves of 0.2 cores at 60% | 66% of the reads and no dashboard succeed (release 0.4.1) | All succeed |

A flood of one page at 2.5 times its closed-loop rate used to test a leaf. That rate is now three times as high, so the same test offers twice what the aggregators can serve. They keep their
throughput, but cannot refuse the rest fast enough: a pool that all requests share fills, and only 3 to 8% of the other reads get a connection. A test of a leaf must vary a parameter.

In the last case the row's updates still take 16 ms instead of 4.4. Four threads that each send one call for each round trip can saturate so small a leaf. Letting a group collect reads
for the clients' allowed delay, up to 2 ms, did not measurably change that. A spacing that follows the leaf's queueing delay is the next option.

## What remains

Reads of several partitions are not merged, nor are those that use `NOW()`, although whole seconds would allow that.
