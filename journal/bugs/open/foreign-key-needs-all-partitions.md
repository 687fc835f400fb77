# Deleting a parent, or finding its children, needs every partition

**Found by** an independent model-run check of release 0.4.1.

**Symptom.** With default settings and a foreign key that lacks the child's shard key, all 40 deletions of a parent and searches for children on a
healthy pair got error 1213 while the other pair was lost. Release 0.4.0 had no error. Without a fault, the median deletion took 24 ms
instead of 0.8 ms on 3,200 partitions.

**Cause.** Such a key no longer has a lookup index by default, because its entries made [the deletion of a
child](../fixed/schema/child-delete-needs-parent-partition.md) need the parent's partition. So any partition can hold a child.

**Workaround.** Make the foreign key's columns the child's shard key, or set `auto_global_indexes = ON` and run `ANALYZE TABLE` on the child.

**A fix, not built.** Keep the lookup index, and remove the entry of a deleted child later. That needs:

- Every reader verifies an entry against its row. `RESTRICT` and the repair after `FORCE` do not.
- The removal is queued durably, and tests the row again under its lock, because the row can have been inserted again.
- A write of a child that needs no partition of its parent today still needs none.
- A parent with most of the children does not concentrate their entries in one partition.

**Test.** `DefaultForeignKeyTest.AParentIsDeletedWhileAnotherPairIsLost`, an expected failure.
