# The merge of a large value takes a leaf's whole budget (open)

**Found by** `test_view_groups_large_values`, which began to fail in about one run of six.

**Symptom.** While a leaf with 512 MiB merges a text of 3 MB into a materialized view, about 126 MB of its budget of 128 MiB are in
use, and other statements get error 1041. Reads in a loop get that error on commit ed120bd6 too. The test's two reads missed the merge
there in 75 of 75 runs, and the change that moved them into it has not been identified.

**Cause,** from reading the code. The value is a group key, a maximum and a sample row. The merge runs on the leaf, which so counts
the copies of both the sender and the receiver. A statement's row buffer does not wait for memory.

**Failed attempts.** The error remained without the charge for read buffers in `StreamingRun`, and when `MergeReadProgram` reserved two
copies of its batch instead of three.

**Test.** `test_view_groups_large_values` is expected to fail if a statement gets error 1041. It repeats that statement, and still
requires the right values.
