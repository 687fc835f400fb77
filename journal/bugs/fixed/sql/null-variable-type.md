# A NULL variable made COALESCE compare as text

**Found by** the independent model-run test of clients.

**Symptom.** `MAX(COALESCE(@override, price))` was 9 instead of 100.

**Cause.** Such a variable had a text type.

**Fix.** In a choice it is a plain NULL. If the statement also assigns a variable, it is planned again with the text
type, which holds any value.

**Test.** `tests/sql/answers/user_variables.test`.
