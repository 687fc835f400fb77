# An object that the store loses is not listed as a gap (open)

**Found by** an independent model-run test of the log archive.

**Symptom.** After an object in the middle of a stream is deleted or damaged, `SHOW LOG ARCHIVE` lists one range, and no base copy is
renewed early. A restore that needs the object fails with error 1877, a standby stops, and the restore of a lost pair waits.

**Cause.** The inventory trusts the index of each stream's last object. Only a reader sees the missing object, and it tells no leaf.

**Why it is open.** A standby has only read access, so a leaf would have to read the stored objects again to find the damage in time.

**Test.** `test_deleted_object_is_listed_as_a_gap` is expected to fail.
