# CHECKSUM TABLE differed from MySQL's for indexes on some integer functions

**Found by** the author of [the fix for other checksums](checksum-differs-from-mysql.md), and a comparison of 80 expressions with MySQL 8.4.

**Symptom.** Equal rows had other checksums if an index had `BIT_LENGTH()`, `FIELD()`, `EXTRACT()` or arithmetic such as `MONTH(d) + 1`.

**Cause.** The size of MySQL's hidden column follows from the digits of the expression. Twinleaf gave every function either 10 or 19.

**Fix.** `GetFunctionPrecision` has the digits that MySQL 8.4 derives for each function.

**Cost.** None.

**Test.** `test_checksums_with_expression_indexes_and_row_formats_equal_those_of_mysql`.
