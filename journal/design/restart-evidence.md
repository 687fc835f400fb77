# Evidence after a restart

## Problem

An outside check of 0.2.0 lost 200 of 200 acknowledged rows. All processes were killed, one leaf came
back with an old disk, and its partner 15 s later. After 3 s the leaf asked the aggregators, which had
restarted and remembered nothing, and took that for consent. Its partner was then overwritten, and
`CHECK REPLICAS` said `equal`. A leaf without a replica did the same whenever the one aggregator that
knew was paused.

69 fault scenarios and 200,000 seeds had missed both, because the tests shared the design's assumption:
the fault injector spared the partner of an old disk and skipped power losses then, and `pair.pml` let
a leaf read the set of acknowledged writes directly.

## Options

| Option | Verdict |
|---|---|
| An only copy waits for an operator after every restart | Safe and free, but breaks the promise that it survives crashes |
| Ask every aggregator, not only those that are up | Fails when they restart, and one dead aggregator blocks all restarts. Kept only for a pair of which one leaf returns |
| Witnesses keep positions in memory, or sync them lazily | A power loss of everything plus one old disk still loses the last writes |
| Send to the witnesses during the local sync | Saves a sync's latency. But a witness can then be ahead of an intact disk, which looks exactly like an old one (`NO_SYNC_BEFORE_WITNESS`) |
| Commit with any one of three witnesses | A restart then needs all three, so one that dies with the leaf blocks it |
| **Local sync, then two of three witnesses** | Chosen |

Only the last was built; the others were rejected on paper or in the model.

## Decisions

**The primary chooses and replaces its witnesses.** The first plan had the master propose a set, and the
primary confirm it: two map versions, and blind to a witness whose disk stalls or that only this leaf
cannot reach. A running primary knows its own position, so it needs no old witness. It needs both
quorums while its request is on its way. A partition without witnesses cannot commit alone and needs
none to restart, which also covers a leaf that was alone at the upgrade from 0.2.0.

**Witnesses avoid voters.** Two dead witnesses stall commits only until the master replaces them. That
wait has no bound if most voters died with them. Of two witnesses either suffices, or the master's death
would stop a cluster of two aggregators and one leaf.

**The map records the epoch of a drop, not a position.** Records before the drop were never witnessed.
Sending the position with the request would not cover drops that the master or the replica starts. A
log that reaches the drop's epoch has all of them. One that does not is treated as if the pair had died
a moment earlier.

**A healthy pair records its position when an aggregator restarts.** Between such restarts the
aggregators' memory covers everything, so a high rate would buy nothing. The refresh each 5 s only adds
a veto against several old disks.

**The voters' accepted values confirm a comparison, not their maps.** Maps are saved a second late, so
after a power loss no map may show the last drop.

## What was wrong on the way

- An answer that waits in a paused aggregator's socket can reach the client after that aggregator has
  told the restarted leaf "nothing". The aggregator now closes its link to the silent copy first.
- Leaves that resolve a transaction tell each other of committed state, and no aggregator learns that
  position. Those answers wait for the witnesses, even with a replica.
- A participant acknowledged a commit decision without its position, and the others then deleted their
  outcomes. An old disk with only the prepare record passed every check, and aborted its half of an
  acknowledged transaction. That acknowledgement now carries the position.
- Reads reported no position either. A write whose reply was lost could be read through another
  aggregator, and then vanish with an old disk. Each read now returns the position of each target, a few
  bytes whose cost has not been measured. Refusing to restart while any write is in doubt would cost
  reads nothing, but under load a power loss always leaves such writes.
- In a cluster of three or five nodes the dead partner stayed a voter, and after restarts an election
  needs all voters. A lost voter now goes even without a replacement.
- `REMOVE LEAF ... FORCE` made the returning leaf delete the very writes that had been given up.
- A primary forgets the ends of old epochs at a checkpoint and restart, and then could not tell a
  diverged copy from one that is far behind. The map now keeps the restart point for each absent copy.
- The first test of divergence did not stop service: a replica's log shows a record as committed only
  two batches later. With more than one old disk, the last acknowledged batches can still be cut off.
- The rendezvous hash first used the XOR of the partners' ids, which collides for small ids: one node
  got more than 13 of 100 pairs.

## Cost

Commit 95c4a07 against its parent, alternately, three runs of 4 s of `twinleaf-bench marketplace run` at
scale 2. All servers share 8 cores and one disk of a 32-core AMD EPYC virtual machine. One leaf is down,
so all or a quarter of the traffic is witnessed; with 200 leaves it would be 1%. Medians and ranges:

| | Without witnesses | With them |
|---|---|---|
| 1 aggregator, 2 leaves; 512 connections, statements/s | 181k (168-200k) | 184k (153-192k) |
| CPU per statement | 33.9 µs (31.3-36.2) | 36.6 µs (35.1-42.2) |
| Write p50 at 20,000 statements/s | 0.64 ms (0.60-0.64) | 1.06 ms (1.00-1.06) |
| Checkouts of one hot item, statements/s | 153k (142-156k) | 124k (121-127k) |
| From the failure's detection to service | 9 ms (8-15) | 12 ms (8-13) |
| 3 aggregators, 8 leaves; 512 connections, statements/s | 155k (134-158k) | 137k (122-140k) |
| CPU per statement | 51.0 µs (49.8-58.3) | 56.9 µs (55.5-64.2) |
| Write p50 at 20,000 statements/s | 0.75 ms (0.75-0.78) | 0.87 ms (0.82-0.91) |
| Checkouts of one hot item, statements/s | 94k (91-95k) | 83k (79-87k) |
| From the failure's detection to service | 13 ms (12-13) | 26 ms (20-26) |

With all leaves up, the ranges overlap (151k against 151k, and 124k against 117k). That commit sends to
all three witnesses. Since then the third gets only a merged message every 5 ms; that change has not
been measured by itself.

## Evidence

`models/restart.pml` has an old disk with its old map, a restarted or paused aggregator, and the
replacement of a witness. The old rule and each of nine removed safeguards give a violation within
1.1 million states. The first version stored every position at every witness and found nothing in 20
million; storing only those that the argument uses is sound, since any other could only veto.

| Bounds | States | Result |
|---|---|---|
| One crash, one promotion or drop, one write | 49M | Safe |
| The same witnesses; two crashes / two changes / two writes | 29M / 14M / 18M | Safe |

The model has no old disk of a witness, since the leaf's is then current, and takes the voters' answer
as atomic. `everything-kill-old-disk` reports 237 lost writes on 0.2.0.
