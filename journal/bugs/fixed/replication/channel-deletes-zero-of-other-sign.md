# A channel deleted the row with the other sign of zero

**Found by** an independent model-run test of the operator's tools.

**Symptom.** In a table without a primary key, the deletion of a row with `-0` removed an otherwise equal row with `0`.

**Cause.** The search for the row compares numbers, and these two are equal.

**Fix.** It prefers a row with the logged sign. It accepts the other sign, because a dump loses it.

**Cost.** The search for a row with a floating-point zero reads all matches.

**Test.** `test_signs_of_zero_identify_different_rows`.
