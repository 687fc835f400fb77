# The first digits of UUID() repeated within a statement

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** `SET code = LEFT(UUID(), 8)` gave 3,740 distinct codes for 10,000 rows.

**Cause.** Only 12 bits of the time varied within a statement. MySQL's time rises with each call.

**Fix.** Each call adds to the time, and the partitions of a call interleave their values. A schema change has one time
for all its batches, so those start at random offsets. Separate calls and statements can still share a prefix, as two
MySQL servers can.

**Test.** `tests/sql/answers/random_values.test`.
