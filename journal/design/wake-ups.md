# Wake-ups and send coalescing

## Problem

With 40 aggregators and 200 leaves each link is nearly idle, so almost every request is its own
`send` and its own wake-up. On a quarter of that topology (10 aggregators, 50 leaves, 2,000
connections, 37,500 statements/s offered) on one 8-core machine, a statement cost 125 to 150 µs of
server CPU, against 46 µs with one aggregator and one pair. In the profile, `send` with the
receiver's TCP processing and wake-up is 23% of the machine. User code costs about three times what
it does in the small cluster, because 60 processes evict each other from the caches.

## Options tried

One run each; all runs saturated the machine. CPU per statement of aggregators and leaves:

| Variant | Machine 1 | Machine 2 |
|---|---|---|
| Poll at once (kept) | 148 µs | 124 µs |
| SQL threads poll at most every 500 µs | 151 µs | |
| SQL threads and shards poll at most every 500 µs | | 139 µs |
| The same, every 1,000 µs | | 130 µs |
| `SCHED_BATCH`, so that a woken thread does not preempt | 127 µs | |

The pause was a `nanosleep` before `epoll_wait`, so that senders would find no waiter to wake.

## First decision, since reversed

[The poll interval](poll-interval.md) has the measurements at the real load per node.

No delay. Wrong guess: we expected the pause to halve the wake-ups. A leaf of this topology gets a
request every 1.3 ms, so a pause that fits the latency limit collects about one request, and adds a
timer wake-up of its own. On a saturated machine the run queue already provides that delay.
`SCHED_BATCH` was within the difference between the two machines, and would let a scan thread finish
its time slice ahead of a point read, so it is not used.

What remains in the product is free: all messages of one loop iteration to one peer share a send,
messages that nobody waits for ride on the next one, and idle links are silent.

## The pause again, on busy nodes

With one aggregator of 6 threads and a pair of leaves with 2 threads each on 8 cores, a shard sleeps
once in ten point reads, and one thread per leaf is cheaper (24 µs per read against 31). So a pause
of the shards might pay there. Commit 363d5b9 has it for all loops, and eda6a5e reverts it. One run
each, on a shared machine, with the pause on shards only:

| Variant | Point reads, 256 connections | 64 connections | Updates, 256 connections |
|---|---|---|---|
| Poll at once (kept) | 171k/s | 153k/s | 61k/s |
| Poll at most every 150 µs | 194k/s | 118k/s | 45k/s |
| Every 300 µs | 209k/s | 107k/s | 48k/s |
| `SCHED_BATCH` | 185k/s | 159k/s | 54k/s |

A loop cannot tell whether its clients are many and concurrent or few and sequential, and a write
passes the pause three times.

`SCHED_BATCH` does help the quarter topology when it overloads 8 cores: 38-41k/s against 32-36k/s,
in four pairs of runs on two machines. Part of that may be the load generator, which then preempts
the servers. It gains nothing where nodes have their own cores, and it delays heartbeats, so it is
left to `chrt --batch`.

## Cold caches

In the full topology's profile, the first instructions after a wake-up are among the most expensive:
the loop's own wait function has 1.8% of all samples, and the `clock_gettime` wrapper 0.9%. That
points to TLB misses, which cost two page walks in a virtual machine. Runs one after another
differed by more than any of these changes, so the variants ran at the same time on one machine,
each as 10 aggregators and 50 leaves at 6,000 statements/s. Three runs, CPU per statement:

| Change | Gain | Kept |
|---|---|---|
| Huge pages for the heap of small nodes (runs one after another) | Within noise, for 40 MB more per node | No |
| Static jemalloc, and the code mapped in advance | 2-3% | Static jemalloc |
| Static jemalloc, and the code in huge pages | 5-6% | Yes |
| Static libstdc++, Abseil, xxHash and Protobuf besides | 0-3% more | No: shared libraries use them too |
| Reno instead of BBR on all sockets | 0-1% | No |

Two rounds measured nothing, because the launcher turns huge pages off for its children and the
request for the code came before they were turned on again. `FilePmdMapped` in `smaps_rollup` shows
whether it worked.

## epoll or io_uring

Log writes use io_uring, because a blocking sync on a worker pays a 27 µs wake-up twice. For sockets,
commit d7fb025 submits all receives and all sends of an iteration with one system call each, and
0139c86 reverts it. Multishot receives were not built. Three runs on an 8-core machine, µs of server
CPU per statement:

| Workload | A call for each socket (kept) | io_uring batches |
|---|---|---|
| Point reads, one pair on 4 cores, 64 connections | 19.5-24.1 | 15.8-21.8 |
| Marketplace, the same pair, 256 connections | 18.6-23.6 | 21.1-21.7 |
| Marketplace, 10 aggregators and 50 leaves, side by side | 207-210 | 219-225 |

Entering the kernel is 1 to 2% of the samples; the TCP stack and the wake-up are the rest of a send,
and io_uring runs those too. Where a wake-up brings one request, which is the rule at full size, the
ring only adds its own cost.

## The machine matters more

The same binary that needs 33 µs for a point read on 8 of a machine's 32 cores needed 20 µs on 4 of
another's 8, and served the marketplace there with one leaf down at 17.5 µs: 190,000 statements/s on
4 cores in a closed loop, near the fully batched floor. On the large machine, `send` is 60% of all
samples, and 22% is the interrupt that wakes a halted client core. On loopback the server pays for
the client's receive path and its wake-up, and so does every peer.
