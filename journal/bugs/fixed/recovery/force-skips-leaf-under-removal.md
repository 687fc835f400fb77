# FORCE skipped a leaf that was down during its removal

**Found by** a model-run review of the fixes for takeovers, and reproduced in the simulator.

**Symptom.** Leaf b crashed during `REMOVE LEAF 'a', 'b'`, and a was lost before the new copies were complete. `REMOVE LEAF 'a' FORCE`
continued from the empty new copies, although b would have returned and taken over with every row. `ATTACH LEAF 'a' FORCE` did the same
with the emptied copies of a.

**Cause.** `FindSurvivingLeaf` took every leaf that is down and being removed for a lost disk.

**Fix.** Only a leaf that has returned with an empty disk, or that a command with `FORCE` names, counts as lost. Otherwise both commands
are refused with the name of the leaf to start.

**Cost.** To continue from emptied copies, an operator must now remove their lost partner with `FORCE`.

**Tests.** `OperationsTest.ForceWaitsForALeafThatCrashedDuringItsRemoval` and
`RestartTest.ForceAttachesAnEmptiedCopyOnlyAfterTheForcedRemovalOfItsPartner` failed without the fix.
