# Own writes on top of a snapshot

## Problem

A REPEATABLE READ transaction writes the latest version of a row, and then reads its writes on top of
its snapshot. The transaction layer merges the two key by key, but a row is several keys. An `UPDATE`
deletes the index entry of the *latest* version and skips unchanged entries. If another transaction
had changed the row after the snapshot, reads went wrong in four ways:

| The other transaction | This one | A read then |
|---|---|---|
| Changed an indexed column | Changed it again, or deleted the row | Found the snapshot's entry too: the row twice, or a deleted row |
| Changed an indexed column | Changed another column | Found no entry for the new value |
| Freed a unique value of row A | Gave it to row B, or deleted its new owner | Lost A, because a unique entry has one key |
| Changed the shard key | Wrote the row in its new partition | Found the row in both partitions, even without an index |

An outside check found the first two, in 10 of 15 cases. The others came from listing which keys a
write leaves alone. InnoDB has none of them, because it checks each entry against the row's version.

## Options

All but the last were rejected on paper.

| Option | Verdict |
|---|---|
| Fail the write with error 1213, as PostgreSQL does | MySQL applications expect the write to succeed, and a hot row would nearly always fail |
| Check each entry against its row when reading | Hides stale entries, but cannot find missing ones |
| Also rewrite all entries of each written row | Every update of a table with a global index would become a two-phase commit, with locks that MySQL does not take. It does not help the last two cases |
| Use no secondary index after a write | A lookup becomes a scan of the cluster |
| Derive the entries of all own rows at each read | Quadratic for a loop of lookups and inserts, and a round trip for each read |
| **Detect the conflict at the write, and patch later reads** | Chosen. Only the rows that were really changed by both cost anything |

## Design

A write call names the transaction's snapshot. For each key that it is the first to write, the leaf
compares the snapshot's value with the latest one, and its reply lists the keys that differ. Where it
cannot compare (a counter, a lock handover, a partition that has moved), it lists the key.

Before a read through an index of such a table, the aggregator fetches its own versions of those rows
and sends an `IndexPatch` with the call: the primary keys whose stored entries are hidden, and the
entries to add. The patch is built anew for each statement from the write buffers, so savepoints and
failed statements need no code. Nothing is stored, logged or locked for it.

A transaction without a snapshot pays nothing. One with a snapshot pays two lookups for each key that it
writes, and after a conflict one more round trip for each index of that table that a statement reads.

As in InnoDB, the transaction can see two rows with one unique value: its own and the snapshot's. For
an equality MySQL returns one or both, depending on its plan. Twinleaf returns both.

## Two faults that a review found

- A `REPLACE` by a row equal to the latest one skipped the write, so the transaction went on seeing the
  snapshot's version. MySQL reports one affected row too, but shows the new row. It is now written. The
  random tester had missed it, because each of its writes has a new value.
- A paginated scan resumed after the last key of a page, and so lost the second of two rows with one
  unique value. The position in a patched index now includes the entry's value, which has the primary
  key. Turning pagination off for a patch would have read the whole index for a `LIMIT`. Reading the code
  found this; 10,900 random queries after own and concurrent writes did not.
