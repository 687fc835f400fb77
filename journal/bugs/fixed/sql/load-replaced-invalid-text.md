# LOAD DATA stored U+FFFD for invalid text

**Found by** an independent model-run test of applications and their files.

**Symptom.** A Windows-1252 field that passed through `REGEXP_REPLACE()` or `JSON_OBJECT()` was stored with U+FFFD.

**Cause.** Only the assignment to a column validates text, and these functions replace invalid bytes before it.

**Fix.** If a value of `SET` contains U+FFFD, the fields that it reads are validated. Validating all variables would refuse `HEX(@bytes)`
and unused fields.

**Cost.** One search in each text that `SET` computes from a field.

**Test.** `LoadDataTest.RefusesInvalidTextThatAFunctionWouldReplace`.
