# `FORCE` listed rows twice if only one of its scans got fragments

**Found by** an independent model-run test of the report of large transactions. No release has the bug.

**Symptom.** The leaves of a pair were upgraded from release 0.4.0 while the report was incomplete. It then listed 50 rows of a
large cut transaction twice, and 17 of their undo statements failed.

**Cause.** The `change_index` of a fragment counted all writes, also key change records and further copies of reference rows.
That of a whole branch counted only the listed changes. So a later scan did not overwrite all rows of an earlier one.

**Fix.** The master numbers the listed changes consecutively across the fragments.

**Test.** `LateReportTest.RepeatedScanWithoutFragmentsListsEachRowOnce`.
