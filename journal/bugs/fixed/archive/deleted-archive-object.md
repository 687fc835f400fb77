# An object that the store lost was not listed as a gap

**Found by** an independent model-run test of the log archive.

**Symptom.** After an object in the middle of a stream was deleted or damaged, `SHOW LOG ARCHIVE` listed one range, and no base copy
was renewed. A standby stopped, and the restore of a lost pair waited. A damaged format version in a last object stopped the archive.

**Cause.** The inventory trusted the index of each stream's last object. Only a reader saw the missing object, and it told no leaf.

**Fix.** The leaves, `SHOW LOG ARCHIVE` and the readers mark lost objects, and inventories omit their records. The resulting
[gap](archive-gap-after-move.md) is filled from the retained logs, or renews the base copy. A mark counts only while the object is
unreadable, so an unmounted file system causes no lasting gap.

**Cost.** Each leaf thread reads up to 128 objects or 8 MiB every 30 s, and `SHOW LOG ARCHIVE` up to 256 objects. At that rate, one
pass over a week of log takes about two days, and longer under heavy writes. [Base copies](lost-base-copy.md) have their own check.

**Test.** `test_deleted_object_is_listed_as_a_gap`, and the tests of lost and damaged objects in `ArchiveGapTest`.
