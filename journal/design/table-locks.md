# A table lock that failures release

## Problem
Two schema jobs need a moment at which no transaction has locks in a table.

- A large load compares its keys with the stored ones and then adds its rows. It made the table read-only
  and then closed, both in the catalog. Only the master can change the catalog, and only after every
  partition has fenced the last version. So losing the master or any pair left the table blocked.
- A new primary key gives each row another lock. Writers of the two definitions took a row's two locks in
  opposite orders, and one got error 1213. Worse, two `FOR UPDATE` reads took one each, and both succeeded.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Roll the load back, or open the table early, when a fence stalls | Covers a lost pair, but not a lost master |
| Aggregators derive the next table version by themselves | A second writer of the catalog |
| A prepared ingestion as a new kind of write in the engine | Changes snapshots, overlays and recovery |
| Run a deadlocked statement again | Does not help transactions of several statements, or `FOR UPDATE` |
| A table lock made of row locks | Chosen |

## Design
The job publishes a table version that names one key. A transaction shares that key's lock, in any one
partition, before it first locks rows of the table. The job takes it exclusively in all partitions.
Whatever frees row locks frees this lock, and a transaction that loses its share cannot commit.

Sharing it in every partition that a transaction touches would save a round trip. But a transaction that
is already inside would then wait for the job in its next partition, while the job waits for it.

New transactions queue behind the job's request, as behind MySQL's metadata lock. So the job first waits,
without the lock, for the open transactions, and then requests it for 100 ms. That timeout doubles only if
later transactions outlast it too. An idle transaction delays other writers once, by 100 ms at most.

A load commits by storing its outcome under that key in all partitions: an ordinary two-phase commit. The
ingested rows have no timestamp, so until the job ends each program first reads two keys in its own view:
the outcome, and a marker that the ingestion deletes. If exactly one is there, the view is from before or
after the load, and the usual snapshot rules make all partitions agree on which. Otherwise the statement
runs again. No partition depends on another after the commit, and without a master every aggregator asks
the partitions to ingest.

A duplicate key is stored as an outcome too. Otherwise a deposed master could commit a load whose runs its
successor is deleting.

`IGNORE` and `REPLACE` used to swap staged indexes in behind `CHECK (false)`, which a lost master left in
place. They now copy the staged entries into runs and commit like any load, at the cost of one more pass.
For a million rows on one pair, three runs on a saturated machine took 7.8 to 9.6 s of CPU, against 6.3 to
7.5 s in 0.2.0; that difference includes all other changes since.

A new primary key is published and fenced while the job holds the lock.

## A second deadlock
With the lock in place, the fault checker's `primary-key` scenario still counted 9 deadlocks in 6 runs,
after its transfers had been changed to lock their rows in order. It accepts deadlocks of transfers, so it had
passed. In the simulator all of them fell into the job's first version, not into the switch: a row that has
not been rewritten has NULL as its new key, so the writers of all such rows locked one shadow entry to delete
it. No such entry can exist, and the deletion is now skipped. Six runs with the original transfers then
had no deadlock.

## What remains
The switch of a primary key logs nothing under the lock. If the master fails while it commits the new
definition, and the next master recovers that version, transactions from between the two can overlap with
those of the new definition. Their writes still conflict, so rows stay right. A durable marker would close
that gap, but would block the table's writers until there is a master: the fault that this change removes.

## Tests
`InterruptedLoadTest` moves the loss of the master or of a pair through a load's last steps, 3 ms of
simulated time at a time. `PrimaryKeyChangeTest` has six clients lock and update one row through 20 changes.
