# A failover during TRUNCATE stalled the whole table

**Found by** an independent model-run test of the fencing of schema changes, under faults. The drain step, which no release has had,
exposed `TRUNCATE`, `DROP` and `RENAME` to it.

**Symptom.** A leaf failed while the job waited for writers. All statements on the table, also plain reads of other partitions, then
waited for up to `innodb_lock_wait_timeout`.

**Cause.** A transaction shares the job's table lock in one partition. It lost that share with the leaf, but stayed open elsewhere.
The job got the lock and published its cutover, whose fence waited for that transaction. The transaction could in turn wait for a row
of one that waited for the fence.

**Fix.** `JobRunner::LockTables()` waits for the tables' transactions again under the lock. If one table takes longer than the lock's
timeout, and at least 0.5 s, it releases the lock and starts over. That costs one more round of barriers for each table, under the lock.

**Test.** `CutoverTest.AWriterThatHasLostItsSharedLockInAFailoverDelaysNoOtherStatement`.
