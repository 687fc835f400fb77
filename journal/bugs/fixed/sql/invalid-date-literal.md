# An invalid date literal found no rows instead of an error

**Found by** the differential test against MySQL 8.4.

**Symptom.** `created <= '2023-02-31'` was error 1525 in a scan, but an empty result through an index.

**Cause.** The literal was checked only when a row was compared with it. The test tolerated an empty result for that
error.

**Fix.** A plan lists such comparisons, which are evaluated before it starts. The binder cannot do it, because a cached
plan serves other literals.

**Test.** `tests/sql/answers/constant_operands.test`.
