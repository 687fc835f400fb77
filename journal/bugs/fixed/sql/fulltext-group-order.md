# Boolean searches with groups differed from MySQL's

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** The smallest cases are `-oak +(pine)`, `+oak >(pine)` and `+oak ~(pine)`. Of 4,727 random searches of up to four
words and two levels, 585 differed from MySQL 8.4, 473 of them in their rows. InnoDB's answer is the surprising one:
`-oak +(pine)` returns rows with oak.

**Cause.** InnoDB applies the pending `+` clauses, and then the `-` clauses, before every group. `Parser::ParseGroup` did that
only before a group without an operator. It also dropped a group whose words are all ignored, which matches nothing in InnoDB. And
InnoDB does not count the rows of a `+` or `-` word while the result is empty, or those of a phrase after a word that no row has,
which changes the score of a repeated word.

**Fix.** The parser follows the first two rules. For the third, the subquery that counts the words also tests whether the earlier
clauses find any row. Of 10,000 random searches with up to three levels of groups, 2 still differ. InnoDB finds fewer rows or
counts fewer in them, probably because it keeps the range of document ids of an earlier `+` clause. Twinleaf also keeps finding
phrases with capital letters in a `_bin` collation, which InnoDB never finds.

**Cost.** A ranked search that repeats a word, and has it with `+` or `-` in or before a group, reads the rows of the earlier
clauses once more. During a rolling upgrade, each leaf applies the rule of its own release.

**Test.** `tests/sql/answers/fulltext_operators.test`, and `test_searches_equal_those_of_mysql`, whose generator has all operators
beside groups again, and now nested groups.
