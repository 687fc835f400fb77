# EXECUTE stores a latin1 variable in a BLOB as UTF-8 (open)

**Found by** the independent model-run test of connectors.

**Symptom.** With `é` in a variable of a latin1 connection, `EXECUTE ... USING` stores the bytes C3 A9 in a binary
column. MySQL stores E9.

**Cause.** latin1 text is held as UTF-8, and a parameter has no character set of its own.

**Fix.** Not attempted. `CAST(... AS BINARY)` in the assignment of the variable avoids it.

**Test.** A case of `test_write_stores_the_value_of_mysql` is expected to fail.
