# Cache misses on the read path

All figures are from a noisy 8-core virtual machine without hardware counters: one aggregator with 2 threads and two
leaves with 1 thread on four cores, and the clients on the others. They are medians of alternating runs of 2 to 4 s.

## The aggregator

We expected allocations, hashing and parsing in its profile. Together they were about 1%. The largest entries
were the first accesses to a connection's objects, in functions that do almost nothing, such as the lookup of a
prepared statement. A point read took 3.4 µs of user time with 64 connections, and 8 to 12 with 256.

| User + system µs for each statement, 256 connections, five runs | Marketplace | Point reads |
|---|---|---|
| Before | 8.3 + 12.5 | 8.2 + 18.6 |
| Prefetch the streams and sessions of 16 ready sockets before reading any | 7.5 + 12.5 | 7.7 + 18.3 |
| And the stack of a fiber when its reply arrives (kept) | 7.4 + 13.1 | 6.0 + 18.2 |

The ranges of the totals overlap, so the gain for the marketplace is not established. The goal of 16 µs in all
is out of reach on this machine: one receive and one send for the client take most of the system time, and on
loopback that includes the client's TCP processing and wake-up.

Multishot receives with io_uring were not built. What they could remove (epoll, descriptor lookups and kernel
entries) is about 7% of the aggregator's samples, and [batched calls](wake-ups.md) had cost as much as they saved.

## Reads of many partitions

A lookup in a local index seeks in every partition. Two thirds of the leaf's samples were in the searches of the
row cache's tree, each waiting for one miss after another.

| User µs on the leaves, 32 partitions, 128 connections, three runs | `oltp_read_only` | Local index | Range of 10 |
|---|---|---|---|
| Before | 32.8 | 59.1 | 16.5 |
| Group prefetching of 16 partitions (another series, from 31.8, 56.9 and 17.1) | 26.5 | 58.3 | 15.4 |
| Only an inline key comparison, with prefetches of the next two keys | 29.9 | 59.6 | 16.7 |
| Both, and the read starts at the page that the prefetch found | 23.6 | 48.9 | 12.4 |

Prefetching alone searched the tree twice, and a search is not only misses: in a page that spans several indexes,
the 29 key bits of a slot decide nothing, so every step compares keys. The inline comparison was removed again.
Its one lower figure came with an equally lower time of the aggregator, which it does not affect.

A local index still costs 32 seeks where a single server needs one. A `GLOBAL` index avoids them.

## Beside the peers

With [busy polling](busy-polling.md), on 8 cores of an idle 32-core virtual machine. `bench.comparison` ran 16, 64 and
256 connections (MariaDB also 32, PostgreSQL not 256) with `twinleaf@6x1`, `@4x2` and `@6x2`. Each cell is that system's
best setting, as the median of three runs of 2 s.

| Statements/s | Twinleaf | MariaDB | PostgreSQL |
|---|---|---|---|
| `oltp_point_select` | 219k (193-231k), `@6x1` | 111k (103-114k) | 121k (119-123k) |
| `oltp_read_only` | 99k (97-100k), `@4x2` | 85k (84-89k) | 85k (81-88k) |
| Range of 10 | 114k (97-125k), `@6x1` | 65k (65-67k) | 59k (58-62k) |
| Local index | 67k (65-70k), `@4x2` | 56k (55-58k) | 64k (61-67k) |

`@6x2`, with more threads than cores, was never the best.
