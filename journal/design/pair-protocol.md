# The pair protocol

## Problem

Two copies must survive either leaf's death within two seconds, at the cost of one sync and one
message per batch, while restarts need no master and any disk or saved map may come back old.

The rules for restarts that this entry describes lost writes, and [restart evidence](restart-evidence.md)
replaced them.

## Decisions

**Leases ride on every message.** A lease that names its partitions would put 16 or more entries in
each renewal. Instead a message echoes the last send time that its sender has received, and the echo
covers every session that is open. The link is ordered, so the message that closes a session arrives
before any echo that no longer covers it. The cost is 24 bytes a message and nothing per partition.

**The lease is 500 ms, not 1 s.** After a kill the master knows at once, so the lease is the outage.
An idle lease is up to 200 ms old when it is renewed, which leaves 300 ms for scheduling delays; a
lapse only makes answers wait. A successor skips the wait if the former primary answers its probe,
since that proves that it has stepped down. A planned move takes under 100 ms in the simulator that way.

**Every epoch begins with an empty record.** The first draft named records by the epoch in which the
primary was promoted. On paper that failed twice. A solo primary that restarts can reuse a position
that a stale copy holds with other contents. And a pair that restarts with an old map forgets that a
third copy was admitted. With the record, the log itself says that the map is too old.

**No seal record for moves.** The target is an in-sync copy whose lease the primary needs, so a move
is safe as an ordinary promotion. Draining is only for the clients' sake. The primary can therefore
resume when the master is slow, although its request may still arrive.

**A restarted primary needs every listed copy** until the master has confirmed its boot, because its
earlier boot may have asked for an admission that is still on its way. Logging the request instead
would not survive an old disk. The price is that a solo leaf's restart needs the master.

**The primary may drop a replica by itself**, after 1.4 s. That covers a copy that dies between
becoming required and being admitted, which the master's rules cannot see.

## Interleavings that are scripted tests

| Interleaving | Closed by |
|---|---|
| The replica restarts with a slightly old disk, then the primary dies | The aggregators' acknowledged positions |
| The primary asks for an admission, restarts, and the request commits late | The unconfirmed boot needs every copy |
| A restarted replica has forgotten its lease | It waits one lease from its boot |
| A queued grant reaches a primary after a 4 s stall | The lease counts from the request |
| A partition moves, and the old pair misses the map | The new copies are required; the log remembers the epoch |
| The old pair has deleted its copies, and restarts with the old map | The tombstone, below |

## What was wrong, and what found it

**Deleting a copy deleted its memory of the epoch.** Found as a lost write by the whole-system
simulator: a move, then a power loss of everything 100 ms later. Both former leaves came back with the
old map, found their two empty logs equal, and served the partition empty. The protocol's own 4,000
clean seeds had missed it, because with three leaves both original copies were never removed. A
deleted copy now leaves its epoch in the log's manifest, before the rows go. With four leaves and a
fault that restarts all of them with an old map, the old code fails within the first 40 seeds.

**A restarted replica asked the aggregators too early.** It first checked its log and then asked to be
promoted. Spin found, in under a second, that the old primary can still acknowledge a committed write
under its old lease after that check. Now the master promotes first, keeps the old primary in sync,
and the new one asks after the lease has ended. This removed a kind of request. An acknowledgement
that is in flight for longer than the 50 ms margin, at the moment of this double fault, is still not
covered by the leaf.

**"The log was damaged" was one flag, cleared lazily.** A leaf that had been repaired, became the only
copy and crashed before the flag was cleared refused service for good (1 of about 1,000 seeds). The
manifest now lists the boots since the damage, and a copy is sound if the map names one of them.

**A comparison made under an old map was never repeated** (5 of the first 6 failing seeds). The
partner counted as out of sync, and the primary waited forever for an in-sync partner's answer.

**A restarted pair gave up on the aggregators after 300 ms, even if none had answered.** One seed in
about 9,000 rolled back both disks of a partition's former pair and cut them off, and they served it
empty. A leaf that reaches no aggregator has no clients, so waiting for one answer costs nothing.

**A request to drop the replica outlived its sender.** It reached the master after the primary had
restarted with an old disk, and removed the only current copy from the in-sync set. Nothing wrong was
answered, but the partition stayed down. The rule now needs the sender's present boot.

**Replacing one partition does not repair RocksDB.** With a real damaged block, the next compaction
read it and failed every later write. The simulator's row store has no compaction, so only the test
on real files showed it. The leaf now moves the shard aside and rebuilds all of it.

## Evidence

`models/pair.pml` has no violation in 21 million states (4 epochs, 2 crashes, 1 write; 86 s). Each of
its six safeguards, when removed, gives one in under a second. It has two leaves, so moves between
pairs are covered only by simulation.
