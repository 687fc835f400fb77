# A large commit blocks plain reads of its rows on other leaves (open)

**Found by** the independent model-run test of large data volumes.

**Symptom.** A transaction wrote 400 MB on one leaf and one row on another. A read of that row waited 3.3 s, or got
error 1213 after 5 s.

**Cause.** The small branch is prepared at once, while the large one is still being staged. Readers wait for the outcome
of a prepared row.

**Open.** Large commits need a round that stages all branches before any is prepared. That changes the commit protocol
and its model. Not attempted.

**Test.** `test_plain_read_does_not_wait_for_a_large_commit` is expected to fail.
