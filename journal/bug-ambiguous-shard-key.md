# A shard key refused values that other columns answer

**Found by** the review of contradictions between the documents.

**Symptom.** An equality of a shard key or a global index got error 1235 for a local time that the time zone repeats, or
a `DOUBLE` column from 2^53. So did a cascade to a `SET` shard key.

**Cause.** Such a value equals several keys, but the plan of one key computes its result in one partition.

**Fix.** The statement is undone and planned again for all partitions. A query that has already sent rows cannot start
again, and keeps the error.

**Test.** `tests/sql/answers/ambiguous_shard_keys.test`.
