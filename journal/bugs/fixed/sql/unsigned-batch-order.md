# `ORDER BY ... LIMIT` and `MIN` missed low `BIGINT UNSIGNED` values

**Found by** an independent model-run test of queries and plans.

**Symptom.** A column with values on both sides of 2^63 lost some of its lowest rows in a scan that used batches.

**Cause.** The batch paths compared a vector with the best value so far through `GetInt()`, which is negative from 2^63
on.

**Fix.** Both ask `ScalarFormat::Represents`, which refuses such a value, and then compare whole values.

**Cost.** None measured.

**Test.** `tests/sql/answers/unsigned_extremes.test`, with one partition.
