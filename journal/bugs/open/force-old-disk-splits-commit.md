# FORCE of an old disk rolls back part of an earlier commit

**Found by** the independent model-run test of client histories.

**Symptom.** A disk was copied within 50 ms after a transfer across pairs was acknowledged. After `ATTACH LEAF ...
FORCE` of that copy, the credit was missing, without a warning. Commit fbb7d93 has the bug too.

**Cause,** from reading the code. The commit record is written lazily, so the copy has only the prepare record. The
other participant has forgotten the outcome, and answers that the transaction was aborted.

**Open.** No fix was tried. Either the commit record must be durable before the acknowledgement, or outcomes must be
kept as long as a disk may be old.

**Test.** `test_forced_old_disk_keeps_a_commit_from_before_its_copy` is expected to fail.
