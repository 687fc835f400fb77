# A transaction got answers after it had lost a lock

**Found by:** the simulator's locking workload, which then tolerated it; confirmed by the independent
model-run test of recovery and clocks.

**Symptom:** A SERIALIZABLE transaction read one account, its partition moved, and a read of another account
showed half of a transfer. Only `COMMIT` failed.

**Cause:** Statements checked only that their links were open.

**Fix:** Each statement of a transaction ends by asking the primaries of its other locks to confirm them under
their leases. That costs one more round trip for each statement once a transaction involves two partitions. A
comparison with the aggregator's map alone would be free, but that map can be old.

**Test:** The three tests of `LostLockTest` whose statements fail.
