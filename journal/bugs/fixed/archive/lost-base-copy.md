# Nothing found a base copy that the storage had damaged

**Found by** the author of [the fix for lost objects](deleted-archive-object.md).

**Symptom.** A damaged base copy stayed for up to a day, without a report. The restore of a lost pair and the start of a standby need it.
A deleted copy was replaced only after up to five minutes, also without a report.

**Cause.** The periodic check of the base copies read only their names.

**Fix.** A `BaseCopyVerifier` remembers the latest copy of each primary, and reads its blocks again. If the copy vanishes from the listing,
is truncated or fails a checksum, the leaf logs an error, counts a failure and writes a new copy. The result counts only while the
archive's owner file is visible, so an unmounted file system is no loss, and neither is a timeout. The verifier changes no file,
and a renewal deletes earlier copies only after the new one is complete. So a wrong result costs one copy.

**Cost.** Every 30 s, each leaf thread lists the archive once more, and reads up to 8 MiB. A pass over 1 GB of copies takes an hour, so a thread with
over 24 GB renews its copies before it has read them all. A new primary learns of a copy at its first check, and replaces one that was
deleted earlier within five minutes, without a report.

**Tests.** `LostBaseCopyTest`.
