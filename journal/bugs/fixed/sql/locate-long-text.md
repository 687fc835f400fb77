# LOCATE missed a match in a long text

**Found by** the independent model-run test of values and writes.

**Symptom.** A searched text of 76 bytes with `ss` was found at `ß` in a short text, but not in one of 18 KB.

**Cause.** Above a size limit, a cheaper search required characters of equal sizes.

**Fix.** One search for all sizes keeps a rolling hash of the weights of its window, and compares only where it matches.

**Test.** `tests/sql/answers/text_search.test`.
