# Overlapping read locks starved a write lock

**Symptom.** While `LOCK TABLES t WRITE` waited for a read lock, a later `LOCK TABLES t READ` was granted. If read locks always
overlapped, the write lock waited until `lock_wait_timeout`. MySQL gives the write lock priority.

**Cause.** A lock that waited for a granted lock delayed no other lock, because that could be a second lock of the same holder.

**Fix.** A session has only one table lock. So the exception now applies only if the granted or the later lock is the global read
lock or the backup lock.

**Test.** `AWaitingWriteLockBlocksLaterReadLocks`.
