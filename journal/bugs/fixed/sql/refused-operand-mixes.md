# Statements that had MySQL's answer got error 1235

**Found by** independent model-run tests of [the fix for unrelated types](mixed-expressions.md) and of connectors.

**Symptom.** `? / year_column`, `name IN (?, day)` and `? IS NULL` with a `BLOB` parameter were refused. A dump with
nested views could not be loaded, because mysqldump first gives each view integer columns. Of 290,000 random mistyped
expressions, 10,413 had MySQL's answer on fbb7d93 and now got 1235, for 321 wrong answers that the rules prevented.

**Cause.** The rules refused whole families of types for a few values that differ. JSON functions checked their types
while planning, where MySQL checks them for each row.

**Fix.** The rules are those of fbb7d93 again, and the differences behind the others were fixed one by one. A date
column now compares with the parameter `'2024-02-31'` in `WHERE`. Where MySQL drops a sign or compares with its
internal encoding of a date, the accurate answer stays, and the manual lists it. Comparing a `TIME` with both bounds as
text, if one is no time, was tried and gave MySQL's answer no more often.

The same review found that a new view turned text into `?` in `JSON_ARRAY(ascii_bin_column, utf8mb4_bin_column, ...)`
beside a third collation. The rule that keeps old views valid cast to the first binary collation, also a narrower one.

**Test.** `tests/sql/answers/mixed_operands.test` and `tests/differential/test_parameters.py`.
