# The next holder of a lock missed the previous holder's commit

**Found by:** the independent model-run check of client histories.

**Symptom:** Four clients locked a customer, read its co-located wallet and wrote the balance plus one. 43% of
the updates were lost, under READ COMMITTED and without any fault.

**Cause:** A transaction of one partition frees its locks when its record is appended. The next holder waited
for that record only if it read a row of it under a lock, and its plain read skipped the pending record.

**Fix:** If such a commit frees a lock on anything that it has not written, the partition's locking calls
answer only once the record is committed. That can cost a statement one sync. Writers of one row still share
their syncs, because the lock itself passes on at once.

**Test:** `StatementTest.NextHolderOfALockReadsWhatThePreviousOneHasCommitted`.
