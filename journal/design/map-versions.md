# The cost of a version of the map

## Problem

On 8 busy cores, 500 leaves held a dozen elections without a fault, and 1,000 never became healthy. We suspected the thread
that takes all heartbeats. A profile of 100 leaves, 20 aggregators and 16,000 partitions showed otherwise: deltas were small,
but every node did work for every partition in every version. That grows with the square of the cluster's size.

| For each version, each node | Now |
|---|---|
| Copied all nodes, events and catalog entries, and every partition that had changed since the last full copy | Shares them. It copies one pointer for each node and partition, and the catalog only if that has changed |
| Scanned all partitions in each router, also that of a leaf's job thread, and in each replicator | Visits the changed ones |
| Serialized and synced the whole map a second later, at the same moment as all other nodes | A leaf waits for its turn, unless one of its partitions has changed |

Each witness also scanned all partitions every second. The master copied and serialized the whole map for each node that fetched
it, and sent the first placement, which changes every partition, uncompressed to each node.

## Options

| Option | Verdict |
|---|---|
| Give each leaf only its own partitions | Not built. Job threads and the resolution of transactions route to any partition, and any node can supply a map to another |
| Pass the delta to the listeners | Not built. A thread can skip versions, and a fetched map has no delta |
| Compare the pointers of a shared tree of two levels (chosen) | Works between any two versions. A fetched map shares nothing, and so counts as wholly changed |
| Append deltas to the map's file | Not built. It needs a new file format. It would also serve aggregators and voters, which still write the whole map |
| Skip the poll of all aggregators at a partition's first start, which opens a link from each leaf to each aggregator | Rejected. Voters with stale disks can make a used partition look new, and the aggregators' veto is then the only defence |
| Skip the tick of idle copies | Not built. `Primary::Advance` is also the retry of many protocol steps, so each needs its own wake-up first |

No answer depends on the age of a saved map, because a node must already tolerate a stale disk image.

## Measurements

`python3 -m bench.control_plane --leaves 100 --aggregators 20`, under `perf` on a shared and busy machine, one run each. The
changes were not measured one by one. In the first profile, the routers' scans took 7% of all samples.

| | Before | After |
|---|---|---|
| CPU time of a `CREATE TABLE`, with the idle cost | 1.47 s | 0.76 s |
| Anonymous memory | 5.5 GiB | 4.4 GiB |
| Idle witness threads, cores | 0.08 | 0.04 |
| Idle leaf threads, cores | 1.25 | 1.25 |

We expected the leaf threads to gain too. But their idle cost is the tick of each copy, ten times a second, and consists of cache
misses: a quarter of all idle samples are in `FindCopy`.

## The target of 1,000 leaves is missed

`docs/internals/control-plane.md` has three runs at each size on 32 idle cores. The earlier code was not run on that machine, so
they show no gain by themselves. 500 leaves are stable. 1,000 leaves become healthy, and no leaf is marked as down, but the
elections do not end. Every few seconds about 2,000 threads are runnable, so the master and the voters get a small share of a core.

| Cores without client load | 500 leaves | 1,000 leaves |
|---|---|---|
| Control threads of leaves | 1.1-1.9 | 10.4-12.2 |
| Control threads of aggregators | 0.5-0.7 | 4.8-5.2 |
| Leaf threads | 1.0-1.1 | 3.0-3.5 |
| Workers of leaves, which save maps and probe the disk | 0.2-0.6 | 2.1-2.8 |
| Witness threads of leaves | 0.1-0.2 | 1.2-1.6 |
| Scan threads, which only sample the other threads' times | 0.2 | 0.4 |

That state was not profiled. From the code, we suspect that the reactions to a late master sustain it:

- After 300 ms, every node sends heartbeats to further voters and aggregators, which opens links. An aggregator that then misses a
  majority of the voters asks all nodes for their status. That can be 240,000 links.
- The history of deltas holds 256 KiB, less than one version that changes all partitions. A node that is behind then fetches the
  whole map, which shares nothing, so all its listeners visit all partitions again. The growth of the witness threads fits this.

Even without elections, the linear idle cost would be about 7 cores or more. Reaching 3 needs fewer than the present 40 or so wake-ups
a second of a leaf's control and leaf threads, and no work for idle copies.
