# Two DOUBLE(M,D) columns with equal texts compared as different

**Found by** an independent model-run test of the [fix for copies](copy-of-double-is-rounded.md), which made it common.

**Symptom.** After a statement had copied 1.2345 from a `DOUBLE` to a `DOUBLE(10,2)`, that column did not equal another one with 1.23, and a join
lost the row. They are equal in MySQL and in release 0.4.0.

**Cause.** Two columns of one type and scale were compared exactly, because their values used to be rounded when they were stored.

**Fix.** `RoundComparedColumns` rounds both operands. A join stays exact if one of the columns is in an index, as MySQL's lookups are.
[`NULLIF` and subqueries](../../open/kept-digits-give-other-results.md) still differ.

**Cost.** Such a comparison calls `ROUND()` twice. A join by a shard key of that type that no index contains is no longer local.

**Test.** `tests/sql/answers/stored_values.test`.
