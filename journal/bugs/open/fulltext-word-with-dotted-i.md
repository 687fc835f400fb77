# A full-text search takes a dotted capital I as an accented letter (open)

**Found by** an independent model-run test of full-text prefixes.

**Symptom.** In `utf8mb4_0900_as_ci`, the word `izmir` does not find 'İzmir', unlike in MySQL. The prefix `izm*` finds it, but
does not count it for the score.

**Cause.** InnoDB indexes words in lower case, where `İ` is a plain `i`. `AppendWordKey` converts the case only in a case-sensitive
collation. Its keys are a stored format, so a fix must rebuild the indexes in that collation. That has not been tried.

**Test.** `test_word_with_a_dotted_capital_i_is_found_in_lower_case` in `tests/differential/test_fulltext.py` is expected to fail.
