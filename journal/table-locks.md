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

## A lock that is lost during the switch
The switch of a primary key logs nothing under the lock. A failure of the master or of a leaf could release it
between the publication and the fence. Writes of the two definitions still conflict, but a test showed two
`FOR UPDATE` reads of one row succeeding together.

| Option | Verdict |
|---|---|
| A durable marker before the publication | Not built. It blocks the table until there is a master |
| Locking reads also lock the row's other key | Not built. It blocks nothing, but every locking plan needs another step, for a state that lasts milliseconds |
| Each aggregator thread fences the old version before it first uses the new one | Chosen. A fence is idempotent and needs no master, and normally finds no transaction to wait for |

The price is that a pair which is lost in just that state blocks the table's writers until it returns. This is an open
fault. In the simulator, with one of two pairs lost, 0 of 32 rows could be updated, against 10 if the loss came one version
earlier. Letting the aggregator's fence skip unavailable partitions restored those 10, but is wrong: such a pair can
still serve an aggregator that has the old definition. With two aggregators that each reached one pair, 11 of 15 rows
then had two `FOR UPDATE` holders. Locking both keys would be safe only if it also covered absent keys, ranges and foreign
key checks, and a range of one key is in general no range of the other.

## Deadlocks through the job
A transaction inside the table can wait for a row of one that queues behind the job. Probes went only to a lock's
holders, so they skipped the job and aborted a client. A waiter that could share the lock now probes the first
request of the queue, if that one times out or restarts without an error, as the job's request now does.

## Tests
`InterruptedLoadTest` moves the loss of the master or of a pair through a load's last steps, 3 ms of
simulated time at a time. `PrimaryKeyChangeTest` has six clients lock and update one row through 20 changes.
