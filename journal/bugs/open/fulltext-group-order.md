# Boolean searches with groups differ from MySQL's (open)

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** The smallest cases are `-oak +(pine)`, `+oak >(pine)` and `+oak ~(pine)`. Of 4,727 random searches of up to four
words and two levels, 585 differed from MySQL 8.4, 473 of them in their rows. InnoDB's answer is the surprising one:
`-oak +(pine)` returns rows with oak.

**Cause,** from reading the code. InnoDB applies the pending `+` clauses, and then the `-` clauses, before every group.
`Parser::ParseGroup` does that only before a group without an operator. An attempt that did so before every group left 2
differences in 9,600 searches. InnoDB also skips the count of a word while the result is empty, so a repeated word can get
another score, and `+(word)` matches nothing there if the word has over 84 characters. Commit 77f69663 removed such groups from
the generator of `tests/differential/test_fulltext.py`, and a fix must restore them.

**Test.** `test_boolean_search_finds_the_rows_of_mysql` in `tests/differential/test_fulltext.py` is expected to fail.
