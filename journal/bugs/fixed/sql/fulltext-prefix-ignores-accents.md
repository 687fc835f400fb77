# A full-text prefix ignored accents in accent-sensitive collations

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** In `utf8mb4_0900_as_ci` and `utf8mb4_0900_as_cs`, `mül*` finds 'muller', and `+herr -mül*` omits it. MySQL tells
the two apart.

**Cause.** The key of a prefix has only primary weights, and nothing else was tested.

**Fix.** That key still selects the range of the index. The matcher and the count of rows then require that each level of the
word's weights starts with that of the prefix, as in MySQL. The index is unchanged.

**Cost.** The count of a prefix compares each entry of its range.

**Test.** `tests/sql/answers/fulltext_operators.test`.
