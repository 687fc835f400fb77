# Deleting a child row needed its parent's partition

**Found by** an independent model-run check of client histories against the promises.

**Symptom.** While the parent's pair was lost, a `DELETE` of a child row on a healthy pair got error 1213, and so did an
`UPDATE` of its foreign key. Release 0.3.0 allowed both.

**Cause.** Release 0.4.0 gave the index of a foreign key a [lookup index](../../../design/lookup-indexes.md) by default. Its entry is
in the parent's partition, and is written in the transaction of the row.

**Rejected: removing obsolete entries later.** That was judged on paper, and cannot keep the promise.

- Only deletions can be deferred. A missing entry hides its row, and an update of another column of the index, of the primary key or of
  the shard key needs a new entry in the parent's partition.
- `RESTRICT` and the repair after `FORCE` take an entry as proof of a row, and so do the aggregators of 0.4.0.
- Deferring only after a known failure still fails the transactions that have already deleted an entry. Deferring always needs a
  durable queue in each partition.

**Fix.** A foreign key has a lookup index only while `auto_global_indexes` is on, which already stood for that trade-off. While it
is off, and after `FINALIZE UPGRADE`, the master drops the existing ones with a schema job. That also covers restored backups and
promoted standbys of 0.4.0, without a mark in the catalog.

**Cost.** By default, a search by a foreign key and the deletion of a parent reach all partitions, as in 0.3.0, unless the key
includes the child's shard key. So they fail while any pair is lost. The earlier measurements give their CPU time: on 200 leaves, 47 to 71 ms
instead of 0.3 to 0.4 ms for a `SELECT`, and 225 to 352 ms instead of 2.8 to 4.0 ms to insert and delete a parent with a child. On 4 leaves, the
factor is about 2, and 5 for an `UPDATE` by the key. The deletion of a child is no longer a distributed commit.

**Tests.** `test_child_is_deleted_without_its_parent`, `LookupIndexTest.WithoutTheVariableNoWriteOfAChildNeedsItsFormerParent`,
`LookupIndexUpgradeTest`, and the first statements of `tests/sql/plans/lookup_indexes.test`.
