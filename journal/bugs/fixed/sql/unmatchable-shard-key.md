# A subquery ran in the wrong partition if the outer key could not match

**Found by** the independent model-run test of clients and application SQL.

**Symptom.** With `WHERE seller = -1` on an unsigned shard key, a subquery beside `COUNT(*)` missed the row -1 of a
signed one.

**Cause.** The planner had co-located both tables. A key without a match went to any partition, for the empty aggregate.

**Fix.** Such a key is routed as a value of the other types with its encoding.

**Test.** `tests/sql/answers/outer_columns_in_groups.test`.
