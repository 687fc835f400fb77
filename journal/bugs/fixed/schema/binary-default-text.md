# Binary and expression defaults were described wrongly

**Found by** the independent model-run tests of upgrades and of MySQL's tools.

**Symptom.** With `BINARY(4) DEFAULT 0xFFFFFF00`, PyMySQL could not decode `SHOW CREATE TABLE`, `SHOW COLUMNS` or
`information_schema.COLUMNS`. `DEFAULT (now())` was shown as `CURRENT_TIMESTAMP` and `DEFAULT (5)` as a literal, so schema
comparison tools saw a difference.

**Cause.** Each site quoted raw bytes itself. The parser dropped the parentheses of a default, so introspection guessed its
kind from the text.

**Fix.** `FormatStringLiteral` writes invalid UTF-8 in hexadecimal, for defaults, `ENUM` members and `EXPLAIN`. Catalog
version 4 keeps the parentheses of an expression default. A separate flag was rejected, because every place that copies a
default would have had to copy it too.

MySQL cuts the `COLUMN_DEFAULT` of a binary column at the first zero byte, so `0x00FF00` becomes `0x`. We omit only the
padding of `BINARY`.

**Test.** The transcript `defaults.txt`, recorded from MySQL 8.4.
