# A time with a fraction was read as a date

**Found by** the independent model-run test of clients.

**Symptom.** `ADDTIME('10:11:12.000000', '01:00:00')` gave `2010-11-12 01:00:00`. `SUBTIME`, `TIMEDIFF`, `TIMESTAMP` and
`EXTRACT` had the same fault.

**Cause.** Any text of 12 bytes that parsed as a date with an hour counted as one.

**Fix.** A text with colons is a time unless a space or `T` separates a date from it.

**Test.** `tests/sql/answers/temporal_functions.test`.
