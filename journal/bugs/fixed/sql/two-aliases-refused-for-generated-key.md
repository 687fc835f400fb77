# UPDATE under two aliases was refused if it could change a generated key

**Found by** an independent model-run test of the fixes to stored values, before their release.

**Symptom.** An update of one table under two aliases got error 1706 if it assigned an input of a generated key, or if the key had
`ON UPDATE CURRENT_TIMESTAMP`. MySQL and release 0.4.0 run it if the key keeps its value, or if the aliases change different rows.

**Cause.** The [earlier fix](update-ignored-generated-columns.md) decided from the statement's text.

**Fix.** The update records the new keys of the rows that it moves, as it does for cascades, so a later alias finds them.

**Cost.** These keys count towards the statement's memory.

**Test.** `tests/sql/answers/stored_values.test`.
