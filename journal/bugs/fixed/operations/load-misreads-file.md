# LOAD DATA misread binary variables, byte-order marks and line ends

**Found by** a model-run comparison with MySQL 8.4, with files in the forms that spreadsheets save.

**Symptom.** With `CHARACTER SET binary`, a variable stored C3A9 as E9 in a `latin1` column. With `latin1`, a
byte-order mark became text, and a UTF-16 file loaded. A one-column file with CR line ends became one row.

**Cause.** The variable had the type of UTF-8 text. The marks were looked for after the conversion from `latin1`.
Tab-separated files were exempt from the check of line ends.

**Fix.** The variable is binary, the converted marks are recognized, and a file that has only other line ends is refused.

A `latin1` database still reads UTF-8, unlike in MySQL. A `latin1` file gets an error, whereas MySQL's default would
silently change the UTF-8 files that load today.

**Tests.** `LoadDataTest.ConvertsNeitherBinaryColumnsNorBinaryFiles`, `FindsAByteOrderMarkInALatin1File` and
`DoesNotTakeAFileWithOtherLineEndsForOneValue`.
