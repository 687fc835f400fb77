# A channel dropped another foreign key than its source

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After `DROP FOREIGN KEY t_ibfk_1, ADD FOREIGN KEY ...`, the new key was `t_ibfk_2` in MySQL and `t_ibfk_1` in
Twinleaf. A later `DROP FOREIGN KEY` removed different keys, and cascades then deleted other rows.

**Cause.** A generated name followed the highest one after the statement's earlier clauses. MySQL counts the foreign keys that
the table had before the statement, and the checks that it keeps, but no name that the statement gives.

**Fix.** `ConstraintNamer` follows those rules, and skips a name that is taken, where MySQL fails.

**Cost.** None. Names that release 0.4.0 has generated stay, so compare them with the source's.

**Test.** `test_generated_names_of_foreign_keys_equal_those_of_mysql`.
