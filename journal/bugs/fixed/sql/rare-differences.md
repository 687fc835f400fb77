# Rare statements differed from MySQL

**Found by** the independent model-run tests of values, writes and clients, and the differential test.

**Symptom.** A `FLOAT(M,D)` kept its zeros in a `UNION` with text. `latin1_bin` ordered `€` by code point. A `SET` lost
its member `''`. Nested rows, `SET id = DEFAULT`, `MODIFY` from a number to JSON and `IFNULL(json, ?)` got errors. The
parameter `'1e1000'` equalled 1. `IS NULL` found zero dates below `OR`. MySQL's errors 1055, 1267, 1292 and 3156 were
missing.

**Cause.** Each has its own rule in MySQL.

**Fix.** Those follow MySQL now. The order of `latin1_bin` is part of stored keys, so existing columns keep it as a
legacy collation. A `SET` whose text omits the member `''` uses the marked string of
[the invalid ENUM value](enum-error-value.md), up to 127 bytes.

Two suspected differences depend on MySQL's plan: an `ENUM` after a `UNION` has a number only if the condition moves
into the operands, and an index rounds a parameter to its column. MySQL accepts a foreign key between different scales,
but then refused the matching children.

In release 0.3.0, of 72,000 random expressions on new seeds, half with operands of unrelated types and half prepared, 34
differed in their value or type and 15 in an error. For commit fbb7d93, those were 213 and 67.
[Refusing such mixes](refused-operand-mixes.md) broke 30 statements for each one that it caught. These cases were identified:

| Case | MySQL 8.4 | Outcome |
|---|---|---|
| `NULLIF(?, 1.5)` with `'abc'` | `abc`, declared as a `DECIMAL` | Fixed by an entry of the [coercion table](../../../design/coercion-table.md). The result is declared as text, which a driver can read |
| An `UPDATE` that violates a unique key and a restricting foreign key | The error of the earlier index, and within one index 1451 | Fixed: the children are checked before the row is written. With a cascade or a key to its own table, the update looks for a duplicate first, and then applies the keys up to that index |
| `CAST(IFNULL(?, ?) AS TIME)` | NULL for -100 and midnight for 101112, but the right times for literals | Kept: MySQL is inaccurate |
| A `YEAR` beside a `TINYINT` | -24 for 2024, only in the binary protocol | Kept |
| `STRCMP` in JSON | `true` for -1 | Kept |
| `JSON_VALID` of bytes in a check | False for valid JSON, so the column accepts only NULL | Kept, because tables of earlier releases rely on it |

The other differences of that run were not reduced to cases. [A later run](mixed-operand-types.md) classified its differences.

**Tests.** `column_conversions.test`, `parameter_types.test` and `foreign_key_order.test` in `tests/sql/answers`.
`tests/differential/test_conversion_accuracy.py` has both answers of each kept case.
