# Time by phase

## The problem

In release 0.4.1, an `UPDATE` that was delayed for 250 ms by a row lock, by a paused replica and by a paused primary gave three equivalent lines
in the slow log. The metrics blamed the wrong leaf: a leaf that paused for 300 ms every few seconds reported 0.2 ms for each request, and its healthy
partner 2.2 ms, because nobody measured the time in the paused leaf's socket. [At full size](time-at-full-size-0.4.1.md) the machines mostly waited, and
we could not say for what. The goal was a breakdown that is always on, adds up to the latency, compares no two clocks, and costs at most 2% of the CPU time.

## A timer on the fiber

| Option | Assessment |
|---|---|
| Spans with sampling, as in distributed tracing | The slow statement is rarely the sampled one. Spans need a collector, and they overlap, so they do not add up |
| A duration field at each wait, passed down through the callers | The waits are in the lock table, the row store, the commit pipeline and the clock client, which know nothing of a request |
| **One timer for each fiber, which is always in exactly one phase** | A wait needs one line. The total is the elapsed time by construction, and a wait that nobody has named counts as execution instead of vanishing |

Only the last was built. Concurrent work follows the critical path. A write of several partitions has a fiber and a timer for each, and reports those of the
last to finish. An aggregator gives a whole wait the phases of the last reply. A sum over the leaves would exceed the latency, and a mean would hide one slow leaf among 200.

`log_sync` and `replication` overlap, since a record travels to the replica while it is synced. The wait counts as `log_sync` until the local sync ends, and as
`replication` afterwards. So each is the time that would be saved if the later one were not needed, and a slow replica never shows as a slow disk of the primary.

## The time in a socket

The round trip minus the leaf's own durations is the network, plus the time that the request and the reply lay unread. That second part is the whole delay of a
paused or saturated leaf, so it must not count as network.

| Option | Assessment |
|---|---|
| A send timestamp in each request | It compares two clocks. With a running minimum as the offset, it still cannot tell a slow network from a slow reader |
| The kernel's receive timestamps | Not built. For TCP a read has one timestamp, so the requests that queue during a pause cannot be told apart, and every read needs a control message |
| **An upper bound from the receiver, and the exact remainder from the sender** | Chosen |

Each loop knows since when it has not polled: the start of its previous iteration, or, after a sleep that ended late or with `EINTR`, the time at which it should have
woken. The leaf sends that length. The aggregator takes the remainder above the link's shortest recent transit time, and counts it for the two queues as far as their
lengths can explain it. For the three delays of 250 ms above, real processes now give 251.9 ms of `lock_wait`, 255.2 ms of `replication` and 250.2 ms of `leaf_queue`.

**What it misses.** A thread that sleeps in `epoll_pwait2`, is woken in time and then waits for a core cannot see that wait, so it counts as `network`. With the server
threads competing for cores with compilers, a read had 1.4 ms of `network` on loopback. It still counts against the right leaf. So does a part of the time until a busy loop sends its output, as [the first table](time-on-one-machine-0.5.0.md) shows. The leaf's own metrics have no round
trip to compare with, and add half of the unpolled time to each request, which is right on average for arrivals that do not depend on the replies.

## Naming a slow leaf

The aggregator's view was chosen over the leaves' own reports, because only it has the network. Sending each aggregator's table of leaves to the status page would
be 8,000 rows a second at full size, and a metric for each leaf and phase 56,000 series. So each aggregator judges alone, and exports only the leaves that it finds slow.
Lock waits and execution are left out, since they depend on the statements. A partner's wait for replication counts against the leaf that it waits for.

With 3 aggregators, 8 leaves and 2,000 statements/s, one leaf paused for 300 ms every 3.3 s. The page named it with 7.1 ms instead of 0.25 ms, in `leaf_queue`. Its
`leaf_request_seconds_total` gave 3.2 ms for each request, and its partner's 0.30 ms, like the other six. No leaf was named in a sample taken before the pauses.

## Eviction from the statement statistics

Evicting the least recently used shape would let one migration with a thousand shapes remove an expensive nightly report. Evicting by total time would keep
obsolete shapes for ever, and a new hot shape might never get in. A row's weight is therefore its time, which loses a tenth at each eviction of 100 rows. By calculation, one execution
of 10 s outlasts about 11,000 shapes of 100 µs. Evicted rows are added to the row without a shape, so sums stay right. Plans hold the shape and not its row, and an
execution finds the row by a hash of the shape and the account, so neither an eviction nor a reset touches the plan cache.

## Cost

The marketplace in a closed loop on 512 connections, with one aggregator and one pair (3 threads each) on 10 cores of an otherwise idle AMD EPYC machine, without TLS.
The two commits ran alternately, ten times for 12 s each. The figure is the servers' CPU time for each statement.

| Commit | Median | Range |
|---|---|---|
| 801ddfd9, before | 40.27 µs | 37.83 to 43.44 |
| 6436de3c, with the phases and the new statistics | 40.85 µs | 38.55 to 44.21 |

The medians differ by **1.5%**. The ten pairs differ by -2.4% to 5.8%, with a mean of 1.8% and a standard error of 0.7%, so the target of 2% is met on the estimate but not
with certainty. A profile agrees with that size: all clock reads, including the earlier ones, take 1.3%, and the functions that divide and record the time about 1.7%.

Most samples of those functions are cache misses: by the time that a reply arrives, 511 other statements have pushed the timer out of the cache. **Prefetching** the timer when the
reply is decoded did not help. The two functions that first touch it had 1.28% of the samples before and 1.20% after, and the prefetching function rose from 0.14% to 0.30% (one profile
each, the second on busy cores). It was not kept. The cost with 25,000 connections has not been measured.

## EXPLAIN ANALYZE

An operator pushes rows to its consumer, so a stopwatch around `Run()` would include everything above it. The wrapper stops its stopwatch while the consumer runs, which takes two clock
reads for each row or batch. Only a plan that is explained has wrappers: the explainer gives each node an id, the id travels with the fragment, and the leaf returns its figures by id at the
start of its last chunk. They are at the start because a `LIMIT` on the aggregator leaves the end of a chunk unread.
