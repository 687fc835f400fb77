# The replicated map and the election

## Problem

The map must survive the master, any aggregator must be able to take over, and a voter that returns
with an old or empty disk must not be able to undo a committed version. Ordinary Paxos and Raft
assume that a disk never goes back.

## Options

| Option | Verdict |
|---|---|
| A Raft log of changes | Needs snapshots, compaction and a leader that is a voter with the longest log. Weighed, not built |
| A register that holds the whole map | Chosen. A voter keeps one file, a candidate needs no state of its own, and a lost file is only the oldest possible disk |
| Deltas between voters too | Not built. A version is written whole; creating a table took 9 ms with 500 tables and 39 ms with 3,500 (a 744 KB map), and in a profile at 1,500 tables the control thread and the file writes were a quarter of that. Decoding the catalog was more |

The cost of the register grows with the catalog, which is why the catalog is limited to 16 MiB.

## Old disks

The starting design had one rule: a restarted voter counts only after a quorum round that began
after its boot, or when all voters agree. With it, two voters that return with old disks cannot join
two that missed a version and elect a master without it (`VotersWithOldDisksElectNoMasterThatLacksAVersion`).

**That rule is not enough.** With voters L, X and A:

1. X promises term 2 to a candidate, and restarts with a disk from before the promise.
2. The leader of term 1 runs a round with L and A, and verifies X.
3. A promises term 2. The candidate has X's and A's promises, and reads their values.
4. The old leader commits a version with L and X, which the candidate never sees.

The promises never held at the same moment. We considered attaching every known boot id to each
vote, but boot ids are random, so a candidate could not tell which of two is newer. Instead the
candidate asks again once it has a quorum, and counts only the same boots. That costs one round trip
and no write. Spin finds this trace when the confirmation is removed.

| Model (`models/election.pml`, two terms) | States | Result |
|---|---|---|
| One restart | 1.2M | Safe |
| One voter change, three indexes | 305k | Safe |
| Both (208 s, so not part of the tests) | 61M | Safe |
| Without verification / confirmation / joint quorum | 20k / 282k / 17k | Two values for one index |

Three more consequences of old disks:

- A restarted candidate could reuse a term, so a term's low 32 bits are random.
- Values are ordered by index and then by term, not the reverse as in Raft. That is valid because a
  new leader commits the adopted value at its old index first, so index `i` proves that `i - 1` is
  committed. A node that has elected itself on an ancient disk then always loses.
- **The first aggregator on its initial disk is the only voter that it knows**, and no quorum rule can
  stop it. The simulator's map checker reported two different maps with version 2. A sole voter now
  asks its join addresses and waits 300 ms for a newer map. That only narrowed the case: if it
  reached nobody, it acknowledged changes that were lost later. It cannot tell that from a first start,
  so it now refuses catalog changes until another node has reached it without a newer map. The price
  is that a cluster of one node takes no schema or account change.

## The price

If most voters have restarted while there was no master, and one is gone for good, only `FORCE` helps.
To keep that rare, a dead voter is replaced after 3 s, and a restarted one is verified within two
rounds of 100 ms.

## Requests

A change that is proposed without a quorum has an unknown outcome, and an operator cannot act on
that. So the master runs an empty round first, and proposes only after it. A master that lost its
voters a moment ago then answers "no master, nothing changed".
