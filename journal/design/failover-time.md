# Failover time

All figures are from a shared machine at a load average of 60 to 90, with 6 aggregators and 6 leaves,
one run each, unless a table says otherwise.

## Problem

The master knew of a killed leaf within 10 ms, but its partitions were out for 0.6 s: the successor
waited for the lease that it had granted.

## Options

| Option | Verdict |
|---|---|
| Take a closed socket and a refused connection as proof of death | Not built. A firewall that rejects packets gives both for a living primary, which would then answer stale reads |
| A shorter lease | Not built. It gains at most 0.25 s, and costs more heartbeats and lapses under load |
| Make the lease useless: wait until every aggregator thread routes by the new map | Chosen. It needs no assumption about the old primary, and the poll existed already for old disks |

A replaced primary cannot commit, so its lease matters only for answers that need no record. Each
kind had to be closed:

| Who could still ask the old primary | Closed by |
|---|---|
| A read in flight | Nothing: it began before the successor's first write. Snapshots are below the logged ceiling |
| An aggregator that is down in the map, but runs | The successor waits for the lease |
| An aggregator that confirms, and restarts with an older map | It routes only 550 ms after its start, or once the map names its boot |
| An aggregator that the map does not list | It does not route |
| An open transaction with a branch there. A leaf accepts later epochs than its own | Its calls follow the map, and fail at the successor |
| A leaf that resolves a transaction with an old map, and would hear "aborted" for a branch on the successor | Such an answer to a leaf waits for a new record to commit |

The last two were found by reading the engine, not by a test, and have no scripted test of their own.

| Outage, s | Before | After |
|---|---|---|
| Leaf killed | 0.61 | 0.10, which is the measurement's floor |
| Leaf frozen | 0.68-0.71 (240 nodes) | 0.68 |
| Leaf cut from all aggregators | 1.79 (240 nodes) | 0.93 |
| Disk stalled | 1.50 (240 nodes) | 0.88 |

With 240 nodes on 16 reserved cores, a kill gave 0.42 and 0.45 s, of which 0.22 s followed the master's
decision: every process applies two versions of the map. On 16 cores at a load average of 90 it gave
1.43 s twice. The former code was not run under either condition, so its 0.37-0.64 s on 32 shared
cores is not comparable, and the gain at that size is not established.

For the cut, an aggregator now also has a silent leaf probed after 250 ms instead of 500 to 700 ms.
A frozen leaf gains nothing, since its lease ends before the master decides. That timeout stays.

## Dropping a copy

The master dropped a failed leaf's copies in the version that marked it as down. If both leaves died
and the one noticed second returned with an old disk, the complete copy was out of sync, and an
operator had to force it. Now the survivor asks for the drop, so a dead one never does. The request
existed already. It costs one more version, which is not batched.

Without any drop by the master, a survivor that only the master cannot reach would never commit. The
first fallback was a 3 s timeout, and a simulator test showed that as an outage of 3.5 s. The master
now drops at once for a primary that it has missed for 600 ms while a witness gets answers from it.

An operator is still needed if the survivor has asked and then loses its disk's contents, even if it
acknowledged nothing in between. No surviving node can know that.

## Refusals

Each statement retried for 20 ms of its own, with sleeps of up to 16 ms, so a refusal took 20 to 36 ms
before any scheduling delay. The 30 ms now count from the partition's first refusal on that thread,
with sleeps of at most 4 ms. The p99 went from 33-46 ms to 4-20 ms in most scenarios; a frozen pair
gave 83 ms, and a master killed during a promotion 38 ms.

A write could also be sent to a promoted partner that was dead too, and then waited for the pair's
return. That is the likely cause of a 9 s wait, which was not reproduced. Such a write now pings first.

A schema change waited 0.3 s for a master during the first 1.6 s without one. It now waits only in the
first 0.3 s of an automatic election. `no-master-short` and `no-voter-majority` gave 2 to 7 ms.

## The schema without a master

| Option | Verdict |
|---|---|
| Acknowledge a change once all aggregators have it | Not built. A frozen aggregator delays every change, and one that restarts is not covered |
| On an unknown name, ask all aggregators and voters for their version | Chosen. The aggregator that acknowledged the change has it, and there is no cost while a master answers |

## A master that freezes during a promotion

Three timeouts added up to 2.1 s: 0.6 s for the leaf, 0.8 s for the master, and 0.6 s again, because the
new master counted the leaf's silence from its own election.

| Option | Verdict |
|---|---|
| A shorter election timeout | Not built. It gains 0.2 s, and the master has the busiest control thread |
| Use the silence that observers report | Chosen. The partner and the aggregators have probed the leaf all along |

The new master still waits 100 ms for the leaf's first heartbeat, and any observer that reaches the leaf
vetoes. With the master frozen 500 ms after the leaf, 5 aggregators and 4 leaves gave 2.04 s before and
1.73 s after, one run each. The simulator's worst case over eleven delays is below 1.75 s.

## A leaf fails while there is no master

The partner cannot drop its replica, so it logged each write and could never commit it. One such write
took 24 s and ended with an unknown outcome, and the status counted 16 of the 32 partitions as serving.

Refusing writes whenever the lease has lapsed would have turned the short wait of every ordinary failover
into errors. So a primary refuses only while a required replica is silent and the node has no master. It
does so before it logs anything, which keeps the error retryable. The same write is now refused in 2 ms.
