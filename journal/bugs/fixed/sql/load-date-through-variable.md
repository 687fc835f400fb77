# LOAD DATA misread a date that passed through a variable

**Found by** an independent model-run test of applications and their files.

**Symptom.** With `SET shipped = NULLIF(@shipped, '')`, `04/03/26` became 2004-03-26.

**Cause.** Only fields that name a column were checked for a leading four-digit year.

**Fix.** A text that `SET` assigns to a date column is checked too if it equals a field. A text that the statement has rearranged is taken
as intended.

**Cost.** One comparison for each such value.

**Test.** `LoadDataTest.ChecksADateThatPassesThroughAVariable`.
