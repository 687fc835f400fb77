# DETACH LEAF and ATTACH LEAF with FORCE failed once a spare had replaced the leaf

**Found by** an independent model-run test of solo leaves and takeovers.

**Symptom.** A solo leaf was down for 10 s, and its stale partner could not take over. Both commands then gave error 1210, "is a spare or is being removed".

**Cause.** The replacement makes the leaf a spare, although it has the only current copies. The change of its assignment failed, which undid the forced recovery.

**Fix.** With `FORCE`, such a leaf keeps its assignment, and the forced recovery takes effect.

**Test.** `OperationsTest.DetachWithForceAcceptsALeafThatASpareHasReplaced` failed without the fix.
