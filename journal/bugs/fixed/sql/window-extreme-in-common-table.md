# A window in a common table returned another of several equal texts

**Found by** an independent model-run test of the [fix for equal texts](common-table-equal-texts.md), before its release.

**Symptom.** With `'oak'` before `'OAK'`, `MIN(name) OVER (ORDER BY id)` returned `'OAK'` in a common table with two references.
MySQL and release 0.4.0 return `'oak'`.

**Cause.** That fix let the bytes decide also in a window, whose rows already have one order in every plan.

**Fix.** `MIN` and `MAX` keep the first text if the window's tie breakers order all rows.

**Cost.** None.

**Test.** `tests/sql/answers/common_tables.test`.
