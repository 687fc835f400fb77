# A leaf under removal lost its copies while their targets were down

**Found by** an independent model-run test of the [earlier fix](removal-discards-complete-copy.md).

**Symptom.** During `REMOVE LEAF 'a', 'b'`, leaf b and the target pair were down for 4.5 s. They returned, and leaf a was lost during the rebuild.
Leaf b was refused, and `FORCE` kept 10,025 of 20,000 rows.

**Cause.** The master kept the stale copies only while a running leaf awaited a copy.

**Fix.** A target that is down, stopping or detached counts too. So a removed leaf stays in `SHOW LEAVES` until such a target has returned or is replaced.

**Test.** `OperationsTest.RemovedLeafKeepsItsCopiesWhileTheirTargetsAreDown` failed without the fix.
