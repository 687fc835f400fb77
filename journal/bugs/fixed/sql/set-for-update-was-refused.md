# `FOR UPDATE` in `SET` needed a privilege that MySQL does not require

**Found by** an independent model-run review of the fix for [`FOR UPDATE`](for-update-needed-only-select.md). No release had this bug.

**Symptom.** `SET @a = (SELECT ... FOR UPDATE)` gave 1142 for an account with only `SELECT`. MySQL 8.4 and release 0.4.0 run it and take the
lock.

**Cause.** `SET` is planned as a `DO`, for which MySQL does check the privilege.

**Fix.** `SET` omits that check. `DO` and views keep it.

**Cost.** As in MySQL, an account with only `SELECT` can lock rows exclusively through `SET`.

**Test.** `PrivilegeTest.ForUpdateNeedsItsPrivilegeInExpressionsAndViews` and `tests/differential/test_privileges.py`.
