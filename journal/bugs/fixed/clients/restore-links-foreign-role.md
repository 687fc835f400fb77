# A restored account got another account's privileges

**Found by** a review of the fixes of privileges.

**Symptom.** `RESTORE ... WITH ACCOUNTS` gave an account the privileges of whichever account now had the name of its role. A
restored materialized view also needed no definer after it had moved to another database.

**Cause.** A role is stored as a name, and a restored materialized view has no definer.

**Fix.** The role is granted only if it is the same account as in the backup, or has the same grants. Otherwise the restore
warns. The account that moves the view becomes its definer.

**Test.** `test_restored_account_gets_no_other_account_with_the_name_of_its_role` and
`test_restored_materialized_view_needs_a_definer_in_another_database` failed without the fix.
