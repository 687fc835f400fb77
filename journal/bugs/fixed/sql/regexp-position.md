# REGEXP_INSTR saw the text before its position

**Found by** the independent model-run review of the code against its libraries.

**Symptom.** `REGEXP_INSTR('abcabc', '^a', 4)` was 0 instead of 4, and `REGEXP_REPLACE('', '^', 'x')` was `x`.

**Cause.** MySQL removes that text for this function alone, and replaces nothing in an empty text.

**Fix.** Both rules are followed.

**Test.** `tests/sql/answers/text_search.test`.
