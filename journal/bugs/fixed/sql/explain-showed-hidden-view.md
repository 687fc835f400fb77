# EXPLAIN and errors showed the definition of a hidden inner view

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** `EXPLAIN` of a view showed the tables, columns and literals of an inner view on which the account had no privilege. Error 1356
named its columns too.

**Cause.** `PlanExplain` dropped the uses under views, and `BindView` passed on the cause of any inner failure.

**Fix.** `EXPLAIN` needs `SELECT` on everything under its views, as in MySQL, and otherwise gives 1345. Error 1356 has its cause only if the
account can see the failing view.

**Cost.** An account with `SELECT` on a view alone can no longer explain it.

**Test.** `PrivilegeTest.ViewRevealsNothingOfAHiddenInnerView` failed without the fix.
