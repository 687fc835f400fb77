# A shard key refused values that other columns answer

**Found by** the review of contradictions between the documents.

**Symptom.** An equality of a shard key or a global index got error 1235 for a local time that the time zone repeats, or
a `DOUBLE` column from 2^53. So did a cascade to a `SET` shard key.

**Cause.** Such a value equals several keys, but the plan of one key computes its result in one partition.

**Fix.** The cascade reads all partitions. The other equalities get [a plan for two
keys](repeated-hour-splits-groups.md). If constants give a whole unique key, a local time is only its first instant,
as in MySQL. Like there, a `DELETE` by the time that was read from the second row then removes the first.

Commit fa2d1ff planned again after the error. It was undone: it split groups, failed after the first rows of a result,
and let a `DELETE` by primary key remove two rows.

**Test.** `ambiguous_keys.test` and `foreign_key_values.test` in `tests/sql/answers`.
