# The leaves can take days to find a lost object of a large archive (open)

**Found by** the author of the [check for lost objects](../fixed/archive/deleted-archive-object.md).

**Symptom.** Until a leaf or a reader finds the loss, nothing writes the object again or renews the base copy.

**Cause.** Each leaf thread reads only 128 objects or 8 MiB every 30 s.

**Test.** `ArchiveGapTest.LostObjectOfALongStreamIsFoundWithinAMinute` is expected to fail.
