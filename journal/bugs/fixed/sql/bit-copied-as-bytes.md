# A BIT that was copied to a string column gave bytes instead of digits

**Found by** an independent model-run test of clients and connectors.

**Symptom.** `UPDATE t SET text = bits`, `INSERT ... SELECT`, defaults and generated columns stored `0x01` in a `CHAR`, `VARCHAR`, `BINARY` or
`VARBINARY` where MySQL stores `'1'`. For an added generated column, that was a regression from 0.4.0. An `ENUM` or `SET` column gave a `BIT`
the bytes of its name instead of its number.

**Cause.** `AssignToColumn` formatted a `BIT` as bytes for every string type, and took every source that is no number as text for a `BIT`.

**Fix.** Only a `TEXT` or `BLOB` gets the bytes, so `ALTER TABLE` now converts through a `BLOB`. A `BIT` gets the number of the members.

**Cost.** A `TEXT` or `BLOB` still gets bytes from a function or subquery of the type `BIT`, where MySQL stores digits.

**Test.** `tests/sql/answers/stored_values.test`.
