# LOAD DATA refused a binary field whose variable can become a text

**Found by** the [fix for ASCII constants](new-refusals-of-stored-values.md), which left this case.

**Symptom.** With `CHARACTER SET binary` and `SET c = IF(@v = '', @v := 'ü', @v)`, a field that is not UTF-8 got error 1366 for a `latin1`
column.

**Cause.** The variable had the type of the text, also in rows that skipped the assignment.

**Fix.** The variable starts with its field decoded as `latin1`, if it is assigned once and only `latin1` columns read it afterwards. In the
other cases, one type cannot describe both values. MySQL then loses the bytes with a warning, and the error stays.

**Cost.** None.

**Test.** `LoadDataTest.AVariableKeepsItsBytesIfARowSkipsTheAssignmentOfAComputedText`.
