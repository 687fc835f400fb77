# Expired objects were reported as lost after the expiry period grew

**Found by** an independent model-run test of the fixes of the log archive, before their release.

**Symptom.** After `log_archive_expire_seconds` was raised, each stream got a `lost-` mark, and the log an error about an unreadable object.

**Cause.** The [verification](deleted-archive-object.md) compared the predecessor of a stream's first object with the present expiry
period, although a shorter one had deleted it.

**Fix.** The recovery points expire before the objects, so the second remaining point bounds what any earlier period has deleted.

**Cost.** A verification that reaches the start of a stream lists the first recovery points.

**Test.** `ArchiveGapTest.ExpiredObjectIsNotTakenForALostOneAfterTheExpiryPeriodGrows`.
