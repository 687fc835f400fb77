# ALGORITHM = INSTANT refused changes that MySQL accepts

**Found by** an independent model-run test of the [fix for that algorithm](alter-ignores-instant-algorithm.md), which caused it. A comparison of
about 170 changes under five combinations of `ALGORITHM` and `LOCK` with MySQL 8.4 and release 0.4.0 found the further cases.

**Symptom.** These changes got error 1845 or 1846: an added column with `REFERENCES`; a primary, full-text or unnamed index that is dropped and added
again; another collation, character set or letter case of the members of an `ENUM` or `SET`; and another spelling of a generated column's expression.

**Cause.** Twinleaf reads rows for them, and the check took them for changes for which MySQL does too.

**Fix.** The check compares indexes by their resulting names, members by their collation, and expressions after binding. It also accepts an unnamed
`FOREIGN KEY` clause for an added column, which MySQL refuses, because its syntax tree equals that of `REFERENCES`.

**Cost.** None.

**Test.** `test_instant_algorithm_is_refused_as_in_mysql`.
