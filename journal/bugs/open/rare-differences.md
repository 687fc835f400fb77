# Rare statements differ from MySQL (partly open)

**Found by** the independent model-run tests of values, writes and clients, and the differential test.

**Symptom.** A `FLOAT(M,D)` kept its zeros in a `UNION` with text. `latin1_bin` ordered `€` by code point. A `SET` lost
its member `''`. Nested rows, `SET id = DEFAULT`, `MODIFY` from a number to JSON and `IFNULL(json, ?)` got errors. The
parameter `'1e1000'` equalled 1. `IS NULL` found zero dates below `OR`. MySQL's errors 1055, 1267, 1292 and 3156 were
missing.

**Cause.** Each has its own rule in MySQL.

**Fix.** Those follow MySQL now. The order of `latin1_bin` is part of stored keys, so existing columns keep it as a
legacy collation. A `SET` whose text omits the member `''` uses the marked string of
[the invalid ENUM value](../fixed/sql/enum-error-value.md), up to 127 bytes.

Two suspected differences depend on MySQL's plan: an `ENUM` after a `UNION` has a number only if the condition moves
into the operands, and an index rounds a parameter to its column. MySQL accepts a foreign key between different scales,
but then refused the matching children.

**Open.** Of 72,000 random expressions on new seeds, half with operands of unrelated types and half prepared, 34 differed
in their value or type and 15 in an error. For commit fbb7d93, those were 213 and 67. The most frequent are inaccuracies
of MySQL: 8 bits of a `YEAR` beside a `TINYINT`, and `STRCMP` as a JSON boolean. Another is `NULLIF(?, 1.5)` with
`'abc'`. [Refusing such mixes](../fixed/sql/refused-operand-mixes.md) broke 30 statements for each one that it caught. In a
check, `JSON_VALID` of bytes parses them, as stored definitions of earlier releases expect. An `UPDATE` that violates
both a unique and a foreign key gets error 1062, not 1451.

**Test.** `tests/sql/answers/column_conversions.test` and `tests/differential/test_parameters.py`.
`test_known_differences.py` is expected to fail.
