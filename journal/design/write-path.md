# One write path for leaves and aggregators

## Problem
A write to one partition must be one round trip, with the row logic on the leaf. A write with a
global index, a foreign key or a new shard key touches several partitions, so an aggregator must
drive it. Two implementations of index maintenance, `IGNORE` and upserts would drift apart.

## Options
1. Row operations on the leaf, which reports what else must change. Every global effect then takes a
   second round trip, and the upsert logic exists twice.
2. Everything on the aggregator. An `UPDATE` takes two round trips and holds its lock across them,
   which rules out a fast hot row.
3. Chosen: the row logic produces conditional key-value mutations through an `EntryWriter`. On a leaf
   they apply at once. On an aggregator they are batched by partition. The compiler picks the leaf
   when no change can leave the row's partition.

A plain `INSERT` is always one call: unique keys are "insert unless present", and a parent is
"lock shared and require". The leaf knows no schema for it; it reports the offset of a rejected
mutation, and the aggregator builds MySQL's message. Mutations of one key keep their order, so the
result equals that of row-by-row execution.

An upsert must see the duplicate first. Through a global index that took a call for each unique key
of each row. Reading the keys of 256 rows in one call, and keeping them current as the statement
writes, brought 201 rows to at most 3 calls. A single row still locks its keys in order, because
parallel locks would let two upserts of one row deadlock.

## What went wrong
**A moving row was missed.** The cluster test moves balances between rows while it changes their
shard keys. Its first run ended with a total of 860 instead of 800. `UPDATE` found a row through the
global index without a lock, the row moved, and the locking read found nothing. Locking the index
entry fixed that route. A scan of all partitions has the same hole, and no entry to lock: the row
can move into a partition that was already read. We considered restarting the statement when a
locked row has vanished, but a deletion looks the same, and a scan may never see the row at all. Now
such a scan takes a shared lock on one key of the table in each partition, and a move takes it
exclusively in its destination. Only tables whose primary key lacks the shard key pay for it.
[Range locks](range-locks.md) later replaced that key.

The same reasoning showed that a parent's deletion could miss a child whose primary key is changing.
Such an update now locks the parent, although its foreign key is unchanged.

**An upsert changed the wrong row.** 14,000 random writes with foreign keys were compared with MySQL
9.6. When a new row conflicts in two keys, MySQL updates the row with the same primary key. The
hidden global index of a primary key came last in our list. The same comparison found a `DELETE`
that skipped a row which its own `SET NULL` had moved, and that InnoDB refuses to delete a row that
references itself. MySQL 9.6 orders its foreign key checks unlike MySQL 8, unless it is started with
`innodb_native_foreign_keys`.

## Rules that are easy to break
- A row's lock does not protect its entry in another partition: the previous writer may have
  committed in one partition and still be prepared in the other. Global entries have their own locks.
- While a unique index is being built, two rows can have one key. Deleting one must not delete the
  other's entry, so that deletion compares the value first.
- Locks on a reference table start in partition 0, so its writers cannot deadlock across copies.
