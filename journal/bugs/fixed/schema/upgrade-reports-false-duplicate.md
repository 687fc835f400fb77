# Writes got a false error 1062 at the end of `UPGRADE GENERATED VALUES`

**Found by** an independent model-run test of the upgrade.

**Symptom.** Just after the job had published the correct values of a primary or unique key, `UPDATE` and `REPLACE` got "Duplicate entry" if a
row's correct key had been the wrong key of another row. No row was lost or changed.

**Cause.** For one more version, writers maintain the former index, and compute its column again. That moves the row to a key which another row
still has in that index.

**Fix.** In that version, a conflict in the former index is the retryable error 1213.

**Cost.** A true duplicate can also get error 1213 until the next version, and only then error 1062.

**Tests.** `AReplacedGeneratedPrimaryKeyCausesNoFalseDuplicate` and `AReplacedGeneratedUniqueKeyCausesNoFalseDuplicate`.
