# FOR SHARE of a reference table needs partition 0 (open)

**Found by** an independent model-run check of client histories against the promises.

**Symptom.** While the pair of partition 0 is lost, a transaction that begins with `SELECT ... FOR SHARE` of a reference table
gets error 1213. The same read under SERIALIZABLE uses a healthy copy.

**Cause,** from reading the code. `FindTargets` calls `ChooseReferenceCopy(0)` instead of `ChooseAvailablePartition()`.

**Test.** No test shows this bug yet.
