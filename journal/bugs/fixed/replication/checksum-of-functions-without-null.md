# CHECKSUM TABLE differed for an index on IS_IPV4()

**Found by** the author of [the fix for other checksums](checksum-differs-from-mysql.md).

**Symptom.** The checksums of equal rows differed from MySQL's if an index had `IS_IPV4()` of a `NOT NULL` column. A comparison of 44 more
expressions also found `IS_IPV6()`, `DEGREES()`, `PERIOD_ADD()` and `PERIOD_DIFF()`.

**Cause.** The checksum includes the nullability of an indexed expression, and these functions were declared nullable for any arguments.

**Fix.** They and `RADIANS()` are nullable only if an argument is. No stored format depends on that.

**Cost.** `CREATE TABLE ... SELECT` gives such a result a `NOT NULL` column, as in MySQL.

**Test.** `test_checksum_includes_an_indexed_expression_that_is_never_null`.
