# The merge of a large value took a leaf's whole budget

**Found by** `test_view_groups_large_values`, which began to fail in about one run of six.

**Symptom.** While a leaf with 512 MiB merged a text of 3 MB into a materialized view, about 126 MB of its budget of 128 MiB were in
use, and other statements got error 1041.

**Cause.** The group's key had 9 MB, and the key of its value count repeated that. With the sample row and the extrema, the batch had
30 MB, and a leaf admits a large call with four times its size. Up to four partitions also merged at once.

**Fix.** [Short group keys](view-keys-take-memory.md) lower that batch to 12 MB. A batch beyond 4 MiB is deferred to the end of the pass,
where such batches run one at a time.

**Failed attempts.** The error remained without the charge for read buffers in `StreamingRun`, and when `MergeReadProgram` reserved two
copies of its batch instead of three.

**Cost.** A deferred batch is read and evaluated twice. Both changes need cluster version 6.

**Tests.** `test_merges_of_large_values_leave_memory_for_reads` and `test_view_groups_large_values`.
