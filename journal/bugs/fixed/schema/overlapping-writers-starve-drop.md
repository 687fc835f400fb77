# DROP, TRUNCATE and RENAME waited for as long as long transactions overlapped

**Found by** a review of the [fence of replaced tables](../schema/replacement-overtakes-writers.md).

**Symptom.** These statements did not end while transactions of more than 20 s overlapped on the table. Beside short overlapping
transactions, `TRUNCATE` took 12 to 16 s, where release 0.4.0 took 1.5 s.

**Cause.** The job asked for its table lock for 0.1 s, and doubled that time up to 20 s. It waited for the open transactions before each attempt.

**Fix.** That wait measures how long the transactions last. These statements ask for the lock for twice that time, so new writers queue as they
do in MySQL. Other jobs do so once their timeout has reached 20 s. One idle transaction still delays nobody, because the fence before the lock
waits for it. The fences are unchanged.

**Cost.** The statement takes about three durations of a transaction, and delays new writers for one. A writer that waits longer than
`innodb_lock_wait_timeout` gets error 1205.

**Test.** `CutoverTest.OverlappingWritersDelayATruncationByAFewOfTheirDurations`.
