# A list could not name the member '' of a SET

**Found by** a model-run comparison with MySQL 8.4 of the fix for copied `BIT` values.

**Symptom.** `'a,'` got error 1265 for a `SET('a', '')`, although the column prints that value. MySQL stores it.

**Cause.** `NamesOnlyMembers` looked up each name as a list of its own, and an empty text is the empty set.

**Fix.** It looks up an empty name as `','`.

**Cost.** None is known.

**Test.** `tests/sql/answers/stored_values.test`.
