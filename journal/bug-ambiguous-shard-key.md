# A shard key refuses values that other columns answer

**Found by** the review of contradictions between the documents.

**Symptom.** An equality of a shard key or a global index gets error 1235 for a local time that the time zone repeats,
or a `DOUBLE` column from 2^53. So did a cascade to a `SET` shard key.

**Cause.** Such a value equals several keys, but the plan of one key computes its result in one partition.

**Fix.** The cascade reads all partitions. The other two refusals stay, because no answer is safe. Commit fa2d1ff
planned the statement again for all partitions, and the independent model-run test of that change showed a `DELETE` by
primary key removing both rows of a repeated hour. MySQL removes the first through an index and both in a scan. With
only the first, deleting a row by the value that was read from it could remove the other one.

**Test.** `tests/sql/answers/foreign_key_values.test`.
