# Table locks

## Problem
[`LOCK TABLES` locked nothing](../bugs/fixed/clients/lock-tables-locked-nothing.md), and `FLUSH TABLES WITH READ LOCK` and
`LOCK INSTANCE FOR BACKUP` were refused. A real lock had to hold across aggregators and failovers, need neither the master nor any
one pair, cost nothing when unused, let open writers finish, and end within 2 s when its aggregator becomes unresponsive.

## Options
None but the last was built.

| Option | Verdict |
|---|---|
| An entry in the cluster map | Needs the master, both to lock and to free the lock of a dead holder |
| A row lock in every partition, as schema jobs take | Needs every pair, ends at each failover, and does not block plain reads |
| Leases at the leaves alone | A leaf cannot tell which tables a program only reads, which transactions are open elsewhere, or that a `DROP TABLE` is under way. It would block `INSERT ... SELECT` from a table that is locked for reading, and could not let a transaction finish that has not reached it yet |
| Leases at the aggregators alone | They know all that. But without a master, a dead aggregator looks like a partitioned one that still writes, so one dead aggregator would prevent every lock |
| The same, with the fencing tokens of [`GET_LOCK`](lost-locks.md) | A token ends only when a master declares the aggregator down |
| Leases at both: aggregators enforce the lock, and leaves fence the aggregators that do not answer | Chosen. No message of the transaction protocol changes. The leaves' test is coarse, but applies only during a failure |

[The manual](../../docs/internals/table-locks.md) describes the protocol.

## Decisions within it
**A gap at a leaf does not end the lock.** The simple rule is that a lock is lost whenever an aggregator and a leaf are both
unreachable for longer than the lease. An aggregator that is down stays in the map, so every leaf restart would then end every lock.
Instead a leaf records when each SQL thread last wrote through it, and the holder examines that after each gap.

**A lost lock fails statements, and leaves the connection open.** `GET_LOCK` closes the connection. A client that reconnects by
itself would then get OK for its `UNLOCK TABLES`, on a new session.

**A waiting lock starts over after 1 s, 2 s, 4 s and so on.** A transaction that the lock blocks can own a row that a draining
transaction needs. Admitting every open transaction avoids that deadlock, but lets a stream of transactions that begin on another
table starve the lock. Each new attempt admits the blocked ones once.

**A lock that waits for another lock blocks nothing.** In MySQL, a waiting `LOCK TABLES ... WRITE` blocks new readers, including
the worker connections of the dump that it waits for. The price is that overlapping read locks can starve a write lock.

**`FLUSH TABLES WITH READ LOCK` waits for open writers.** MySQL waits only for running statements, and then blocks commits. Here a
blocked commit would keep its row locks and its memory on the leaves, would delay planned moves, and would be lost at a failover.

**mysqldump keeps its snapshot.** It reads only through the connection that locks, so a snapshot gives it the same dump. It is
recognized by its `program_name` together with `READ LOCAL`. `READ LOCAL` alone would be wrong, because InnoDB treats it as `READ`.

## What cannot be had
An aggregator that is partitioned together with a whole pair keeps serving that pair, as it must without a master. To the holder
that looks like a dead aggregator and a dead pair, neither of which may prevent a lock. The holder cannot read that pair meanwhile,
and loses its lock when the pair returns after such a write. [A quorum for the expiry](lock-expiry-quorum.md) later narrowed this to
nodes that do not know the lock.

## Mistakes
- The first draft extended a holder's right to write from the arrival of a renewal. A delayed renewal would then admit the delayed
  write behind it. The deadline now counts from a reply of the leaf that the renewal names.
- Table id 0 stands for the versions of views in programs, and resource 0 for all tables. The fence has to skip it.
- A leaf that enforced a lock never drained again. If the requester paused for just under the lease, an aggregator on the leaf's list could
  forget the lock and begin a transaction first. Random seeds did not find that; rereading the code did. A leaf now drains again when a thread
  leaves an expired list, and counts commits as writes in its report.
- Waiting statements resumed in the order of their arrival, so a blocked `INSERT` reached the old table before the `RENAME TABLE` of an
  online migration. Such a rename now takes a lock of its own, which waiting statements cannot overtake.
- The leaf at first forgot a writer whose link had closed. No test noticed, so the scenario now kills the writer before the network heals.

## Evidence
| Check | Result |
|---|---|
| `tests/differential/test_table_locks.py` | In 20 scenarios, each statement of the holder and of other sessions has the error number of MySQL 8.4 |
| `LockTablesFaultTest` | Each of the leaf's four safeguards has a scripted interleaving, which shows the violation when that safeguard is off |
| `RandomLockFaultTest` | No changed read and no lost update under a lock, with 19 kinds of faults. Without fences the checker finds one |
| The fault checker's `table-lock*` scenarios | Real processes |

Without a lock, a statement adds its tables to a small sorted list, a leaf tests one empty map per call and reads the clock once
per commit, and a schema change makes one more round trip. None of that was timed. With 10 aggregators and 100 leaves on one shared 32-core machine,
`LOCK TABLES` took a median of 10 ms and `UNLOCK TABLES` 11 ms, and at most 22 ms, in 30 repetitions.
