# Expiry deleted the log that the base copies needed

**Found by** an independent model-run test of the log archive.

**Symptom.** After `log_archive_expire_seconds` was lowered, a lost pair returned to its base copies and lost 1,019 of 2,130
rows. A lost pair's log also expired while the operator waited.

**Cause.** The deletion ignored the base copies.

**Fix.** The oldest base copy limits the deletion, and a new expiry period has the copies checked within seconds.

**Cost.** The archive grows while a base copy cannot be renewed. The leaves' disks do not.

**Test.** `PairRestoreTest.LogAfterTheBaseCopiesDoesNotExpire` failed without the fix.
