# Placement and planned moves

## Problem

Failback, rebalancing, spares, removal and rolling restarts all move copies, any of them can meet a
master failure halfway, and none may drop below two copies or cause a client error.

## Options

A job record for each operation, with steps and a rollback, would need a rule for every pair of
overlapping jobs. We store one goal instead, each partition's home leaf, and run one reconciler in
every version. A command only edits goals. The alternative was weighed, not built. The reconciler is
under 200 lines, and a new master needed no code to resume a rebalance.

The first placement does not have to be right either. Leaves that join later cause a rebalance, and
pairs within one failure domain are split, so `init --leaves` only saves moves.

## What was wrong at first

Scripted simulator tests that limit a planned move's pause to 500 ms found the first three.

- **Failback too early.** A restarted leaf caught up in milliseconds and got its primaries back, but
  a new boot must wait out the leases of the previous one. Clients paused for 520 ms. The master now
  moves no primary to a leaf during its first second.
- **Two moves in a row.** A leaf that was being removed passed its primaries to its partner at once,
  and they moved again when the new home was ready. One partition paused for 551 ms. Such a leaf now
  keeps them until the home is ready; only a stopping or detached leaf hands over at once.
- **Everybody stops.** A stopping master refused all requests, so it never learned that its
  successors were stopping too, and offered them the role until its timeout. It now accepts that one
  request.
- **One leaf at a time.** `REMOVE LEAF` with four names was four changes, and the first started moves
  to a pair that the third removed. It is one change now.
- **`systemctl restart` returns before the leaf is back.** Its partner, stopped next, saw nobody to
  hand over to and exited. It now waits 10 s for a partner that stopped gracefully.

## What the simulator could not find

Starting three racks one after another on real processes aborted all leaves of the first rack: deleting
a moved copy is a range deletion, which corrupted RocksDB's memtable while insert hints were on. The
simulator has its own row store. `tests/cluster/operations/test_deployment.py` keeps that scenario.

## Cost of a version

Each node copies its map to apply a delta. With 240 nodes and 3,200 partitions on one machine, a
freeze, failover and failback took nine versions and about 4 CPU-seconds in all, or 17 ms per node.
Sharing unchanged partitions between versions would remove part of that; it was left out, because
on separate machines it is negligible.
