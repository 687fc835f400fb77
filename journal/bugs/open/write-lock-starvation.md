# Overlapping read locks can starve a write lock (open)

**Symptom.** While `LOCK TABLES t WRITE` waits for a read lock, a later `LOCK TABLES t READ` is granted. If read locks always
overlap, the write lock waits until `lock_wait_timeout`. MySQL gives the write lock priority.

**Cause.** A lock that waits for another session's granted lock does not delay other requests.

**Fix.** None was tried. A waiting write lock would have to block later read locks.

**Test.** `AWaitingWriteLockBlocksLaterReadLocks` is an expected failure.
