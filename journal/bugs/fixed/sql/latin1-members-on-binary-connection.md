# A binary connection could not name the latin1 members that it had defined

**Found by** an independent model-run test of the fixes to stored values, before their release.

**Symptom.** After `SET NAMES binary`, a script in UTF-8 created a `latin1` `ENUM('payé')`, and its insert of `'payé'` got error 1265. MySQL
and release 0.4.0 accept it.

**Cause.** Definitions are read as UTF-8, but the [earlier fix](latin1-members-from-bytes.md) read all assigned bytes as `latin1`.

**Fix.** Bytes that name no member as `latin1` are also tried as UTF-8.

**Test.** `tests/sql/answers/stored_values.test`.
