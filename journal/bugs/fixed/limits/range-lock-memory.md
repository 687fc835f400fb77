# Overlapping range locks took uncounted memory

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** 600 holders of one range and 20,000 subranges took a leaf to 530 of 256 MiB.

**Cause.** Each boundary copies all claims that overlap it, and only one claim was charged.

**Fix.** The transaction that causes the copies is charged for them, and gets error 1197 past its limit. The structure
is still quadratic.

**Test.** `test_overlapping_range_locks_keep_to_the_limit`.
