# A latin1 connection stored other bytes than MySQL

**Found by** the independent model-run test of connectors, and the search for its cause.

**Symptom.** With `é` in a user variable, `EXECUTE ... USING` stored the bytes C3 A9 in a binary column, not E9.
`_latin1 x'e9'` became `?`.

**Cause.** latin1 text is held as UTF-8. The parameter was not encoded, and the literal counted as decoded with its
statement.

**Fix.** `EXECUTE` encodes the parameters whose derived type is binary. The parser keeps the literal hexadecimal.

**Test.** `tests/sql/answers/latin1.test`.
