# Keeping trouble from adding load

## Problem

On 80 machines, 1,000 leaves started and never became stable. The master's control thread ran 98% of the time, and it declared leaves failed 308
times in three minutes. Reading the code gave a list of reactions that add load when the master is late. We profiled release 0.4.1 with 200 leaves,
8 aggregators and 16,000 partitions on 8 cores before changing it.

| Suspicion | What the profile showed |
|---|---|
| The idle leaves' job threads do work | Wrong. They take 0.001% of a core. They work for each version of the map and for each task, so their load was a symptom |
| A version costs the master work for each partition | Right: about 65 ms of its control thread. Each aggregator's worker took another 16 ms to save the map |
| The failure detector is quadratic | Not visible at this size. By the code, it counted all aggregators for each healthy leaf, 20 times a second. Several rules also scanned all partitions for each leaf with a symptom |
| Not suspected | Two fifths of the samples of an empty `ALTER TABLE` decoded the reports of job threads. Each of 16,000 reports had the positions of all partitions |
| Not suspected | After the loss of one leaf of every pair, all solo leaves chose the few aggregators as their witnesses |
| Not suspected | Each witness compared each solo partition's log with two others every second, also if nothing had changed |

## Changes

`docs/internals/control-plane.md` has the rules. Unless a row says otherwise, figures are single runs on a machine that other jobs kept busy, so small differences mean nothing.
The changes were measured in two groups. The first has the tracking of changed partitions, the detectors' index of copies, the limits on probes,
searches and candidates, the bursts of versions and the spreading of witnesses. The second has the cached encoding of saved maps and the sparse reports.

| 200 leaves, 16,000 partitions, 8 cores | 0.4.1 | First group | Both groups |
|---|---|---|---|
| The idle master's control thread | 20.5% | 11.2% | 10.7% |
| That thread's time for each `CREATE USER`, with its idle cost | 65 ms | 18 ms | 17 ms |
| The time of an aggregator's workers for the same | 16 ms | 14 ms | 3 ms |
| Median latency of `CREATE USER` | 123 ms | 76 ms | 57 ms |
| `ALTER TABLE ... ADD KEY` of an empty table | 4.2-4.8 s | 4.0-4.5 s | 0.8-0.9 s |
| `DROP TABLE` | 1.0-1.1 s | 0.9-1.0 s | 0.7-1.1 s |
| One leaf of every pair is killed, until a write to all partitions succeeds, under `perf` | 11.7 s | 5.7 s | 7.0 s |

The run of the first group also had one election and one leaf failure without an injected fault. Its logs were not kept, so the cause is unknown.

| 280 leaves, 12 aggregators, 4,480 partitions, 8 cores | 0.4.1 | All changes |
|---|---|---|
| An idle leaf | 0.64% | 0.66% |
| The idle master's control thread | 15.1% | 11.8% |
| `CREATE`, `ALTER` and `DROP` of an empty table | 0.08, 1.2, 0.78 s | 0.05, 0.64, 0.50 s |
| One leaf of every pair is killed, until a write to all partitions succeeds; three alternating runs | 2.1, 2.8, 2.3 s | 2.9, 3.2, 3.5 s |
| Afterwards, the idle witness thread of an aggregator and of a leaf | 11.1%, 0.54% | 0.01%, 0.37% |

**That outage is about 0.8 s longer than in 0.4.1,** and the cause was not isolated. Spread witnesses open more links and files on the one shared disk,
urgent versions now have a bounded rate, and the build had other changes too.

Five pauses of the master of 120 nodes used to leave about 350 more connections open. Now they leave none: 512 before and 490 afterwards.

In the simulator, with 160 nodes and a price for each message, the busiest node took 423 ms of CPU time in the first 1.5 s without a master. It now takes
under 150 ms. The other cases of `LargeClusterTest` also pass without the changes, so they only guard against regressions. The simulator charges for
messages and bytes, and so cannot show the cost of a step or of the detector.

## Options

| Option | Verdict |
|---|---|
| A pre-vote reserves the voter for one round | Not built. A candidate whose replies are lost would keep renewing reservations. Candidates that pass together choose the same term number, and the highest random part then wins. What defeats a candidate is a later one, so a voter now refuses pre-votes while it writes a promise |
| Two fixed relays for each node | Not built. Both can be gone from an outdated map. A random relay that is replaced gives each node about one searcher too |
| A limit on the probes that a node's own threads ask for | Rejected. A leaf could then be marked down for lacking links to most aggregators, while nobody had probed its partner |
| Closing an idle link like any other | Rejected. A status query that races with the closing would report the node as unreachable |
| Delaying the return of a leaf that keeps failing | Rejected, since it would postpone the catch-up. The primary delays only the admission of the copy. Our first test froze the leaf repeatedly, and passed without the delay. It now cuts the leaf's links |
| Batching requests for only 0.01 ms per node within a burst | Reverted to 0.2 ms per node, at most 10 ms. It changed the timing of small clusters for no gain, and three timing-dependent simulations failed |
| Editing a copy-on-write map on the master | Not built. Marking the edited partitions of the mutable map needed no change of the partition rules. A missed mark would lose an edit, so each step asserts all marks in maps of up to 64 partitions |

The new rules only delay or refuse steps that the Spin models allow at any time, so the models are unchanged.

## What stands in the way

- **1,000 leaves were not run with these changes.**
- **An idle leaf takes twice its target of 0.3% of a core.** It wakes 60 to 90 times a second, at about 70 µs each on this virtual machine: ticks, heartbeats,
  health samples, disk probes and the sampling of thread times. The tick of each copy adds cache misses. The target needs longer or shared periods.
- **Half of the idle master's time is in the kernel's wake-ups** for heartbeats and their replies. That grows with the nodes, and needs relays that combine heartbeats.
- A proposal is still compressed against the whole previous map, and each voter writes all of it. The register shares the control thread.
- A master whose heartbeats take three times its thread learns of its deposition only after its backlog, which took 3 s in the simulator.
