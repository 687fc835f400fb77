# Rare statements differ from MySQL (open)

**Found by** the independent model-run test of values and writes.

**Symptom.** After a `UNION`, an ENUM compares with a number as text, and a `FLOAT(M,D)` beside text keeps its zeros.
`latin1_bin` orders the 27 characters of Windows-1252, such as `€`, by code point. MySQL's errors are missing for the
JSON string `"12.5"` in an integer column (3156), a functionally dependent column under `ROLLUP` (1055), a `DELETE` that
searches an integer key for other text and finds no row (1292), and a latin1 column compared with a character that it
lacks (1267). `UPDATE ... SET id = DEFAULT` of an `AUTO_INCREMENT` column is error 1048, where MySQL stores 0.

The independent model-run test of clients added these: a `SET` loses its member `''`; nested rows get error 1241; a text
parameter is invalid JSON beside a JSON value in `IFNULL`, is 1 if it is `'1e1000'` in place of an integer, and
saturates at 2^63 - 1 in `BIT_OR`.

**Cause.** Each has its own rule in MySQL. The order of `latin1_bin` is part of the stored keys, so a change needs a
migration.

**Fix.** None yet.

**Test.** `tests/differential/test_known_differences.py`, expected to fail.
