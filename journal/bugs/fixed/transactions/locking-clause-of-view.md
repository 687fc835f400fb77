# FOR UPDATE OF did not find a view

**Found by** the independent model-run test of transactions and constraints.

**Symptom.** Naming a view or a derived table gave error 3568.

**Cause.** Merging it into the outer query lost its alias.

**Fix.** Its tables keep that alias.

**Test.** `test_locking_clause_names_a_view_or_derived_table`.
