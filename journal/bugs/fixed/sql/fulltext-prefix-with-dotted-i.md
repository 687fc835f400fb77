# A full-text prefix missed words with a dotted capital I

**Found by** an independent model-run test of the [fix for accents](fulltext-prefix-ignores-accents.md), before its release.

**Symptom.** In `utf8mb4_0900_as_ci`, `ist*` did not find 'İstanbul', and `İz*` did not find 'izmir'. MySQL and release 0.4.0 do.

**Cause.** InnoDB compares words in lower case, where `İ` is a plain `i`. The collation takes its dot as an accent.

**Fix.** If the word or the prefix has that letter, the matcher also compares their lower cases. The index is unchanged, so
[whole words and scores](fulltext-word-with-dotted-i.md) needed another fix.

**Cost.** Two searches for that letter for each word that differs from a prefix only in its accents.

**Test.** `tests/sql/answers/fulltext_operators.test`.
