# LOAD DATA ignored records instead of lines

**Found by** an independent model-run test of applications and their files.

**Symptom.** With a quoted line break in a title, the remedy `IGNORE 3 LINES` dropped the first data row. An unclosed quotation mark in an
ignored line swallowed rows.

**Cause.** The reader skipped records, whereas MySQL and the remedy count lines.

**Fix.** The reader counts line terminators, also in enclosed fields. A record that starts on an ignored line is still ignored whole, so
`IGNORE 1 LINES` keeps working for a header of two lines. If such a record is malformed beyond the ignored lines, the load fails.

**Cost.** A statement that counted the records of such a preamble needs a larger count.

**Test.** `DelimitedReaderTest.IgnoresLinesRatherThanRecords`.
