# Some views had another definer, or needed none

**Found by** a review of the fixes of privileges.

**Symptom.** A restored materialized view reported `root@%` as its definer, also in dumps. A view without tables worked although
its definer did not exist. An account without `SUPER` silently became the definer of the views that it loaded.

**Cause.** A restored view is exempt from the checks of its definer. The catalog expressed that by an empty name, or by an empty
list of tables.

**Fix.** From cluster version 6, a restored view has a flag for its exemption. A `DEFINER` clause without effect gives a
warning. MySQL refuses that clause, but release 0.4.0 loads such dumps, and the view gets only privileges that its creator has.

**Tests.** `test_restored_materialized_view_keeps_its_definer`, `AccountTest.ViewWithoutTablesNeedsItsDefiner` and
`AccountTest.OnlyAnAccountWithSuperChoosesTheDefiner`.
