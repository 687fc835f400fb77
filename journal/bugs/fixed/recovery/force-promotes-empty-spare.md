# FORCE promoted an empty spare

**Found by** the independent model-run test of backup, restore and operator commands.

**Symptom.** A spare had replaced a stopped leaf, and the partner was lost during the refill. `REMOVE LEAF ... FORCE`
left 0 of 64,000 rows, although the stopped leaf had them all.

**Cause.** The master chose among the running copies only, and accepted one that had never been in sync.

**Fix.** It ranks all copies that can return, and refuses while the best is down. `ATTACH LEAF ... FORCE` skips a copy
that was never complete. A removed leaf keeps its copies until the partition has two others.

**Test.** `RestartTest.ForceWaitsForTheStalePartner*`, `ForceDoesNotAttachAnEmptySpare*` and
`RemovedLeafKeepsItsStaleCopies*`.
