# A restored view outlived a REVOKE in another database

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** An account renamed its restored view into another database, and kept reading the restored tables after `REVOKE ALL`.

**Cause.** A restore removes the view's sources in its own database, because the definer may not exist. A rename kept that shortened list.

**Fix.** A rename into another database computes the sources again. An invalid view needs `SELECT` on its whole former database instead, and
a view without a definer gets the renaming account.

**Cost.** The moved view needs its definer. A view that release 0.4.0 has moved stays exempt until `ALTER VIEW`.

**Test.** `test_restored_view_needs_its_definer_in_another_database` failed without the fix.
