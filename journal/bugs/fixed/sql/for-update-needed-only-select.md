# FOR UPDATE needed only SELECT in DO, SET and views

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** An account with only `SELECT` locked rows exclusively through a subquery of `DO`, and through a view of its own.

**Cause.** `BuildPlan` erased the lock uses of every statement but `SELECT`, and the binder recorded none inside a view.

**Fix.** `DO` needs the privilege too ([`SET` does not](set-for-update-was-refused.md)), and the definer of a view needs it when the view is read. Ignoring the clause in a view, as
MySQL does, would have silently removed locks that programs rely on. As in MySQL, a statement that writes needs no privilege for the clause.

**Cost.** Such a view gives 1356 until its definer has `UPDATE`, `DELETE` or `LOCK TABLES`.

**Test.** `PrivilegeTest.ForUpdateNeedsItsPrivilegeInExpressionsAndViews` failed without the fix.
