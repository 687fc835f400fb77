# A full-text prefix ignores accents in accent-sensitive collations (open)

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** In `utf8mb4_0900_as_ci` and `utf8mb4_0900_as_cs`, `mül*` finds 'muller', and `+herr -mül*` omits it. MySQL tells
the two apart.

**Cause,** from reading the code. `AppendPrefixKey` has only primary weights, and `DocumentMatcher::CompareWord` tests nothing
more.

**Test.** `test_boolean_search_finds_the_rows_of_mysql` in `tests/differential/test_fulltext.py` is expected to fail.
