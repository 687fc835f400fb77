# A view used its reader's account for the grant tables and CURRENT_USER()

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** Creating a view of `mysql.user` needed no privilege on it, reading that view did, and `CURRENT_USER()` in a view returned the
reader. MySQL uses the definer.

**Cause.** The binder recorded no use of a virtual table, and did not know which view it was binding.

**Fix.** The binder records each read of a grant table with its view, whose definer needs the privilege. `CURRENT_USER()` in a view is its
definer. The check during the scan remains for all other reads.

**Cost.** A stored view has a new field, which is set from cluster version 6 on. Without it `CURRENT_USER()` remains the reader, so that an
upgrade shows no other rows. A view that filters rows by the reader must use `USER()` when it is created again, as in MySQL.

**Test.** `PrivilegeTest.ViewReadsAccountTablesAsItsDefiner` failed without the fix. `EarlierViewTest.KeepsItsReaderAsTheCurrentUser` covers stored views.
