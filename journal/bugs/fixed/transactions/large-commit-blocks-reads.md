# A large commit blocked plain reads of its rows on other leaves

**Found by** the independent model-run test of large data volumes.

**Symptom.** A transaction wrote 400 MB on one leaf and one row on another. A read of that row waited 3.3 s, or got
error 1213 after 5 s.

**Cause.** The small branch was prepared at once, while the large one was still being staged. Readers wait for the outcome
of a prepared row.

**Fix.** A write's reply says that its transaction needs staging. The commit then starts with a round in which the shards
only stage. The branches stay open and have no votes, so the commit protocol and its model are unchanged.

**Cost.** One more round for a commit with over 8 MiB on one of several leaf threads.

**Test.** `LargeTransactionTest.ReadOfASmallBranchDoesNotWaitForTheStagingOfALargeOne`.
