# `FORCE` reported each large branch in one message

**Found by** an independent model-run test of client histories with large transactions.

**Symptom.** The scan of a large commit took healthy leaves to three times their memory limit, and made them fail over. The list
of a spilled branch in doubt silently ended after 8 MiB.

**Cause.** A leaf collected all parts of a commit in memory. For a branch in doubt it sent only the first batch.

**Fix.** The scan spills the parts to a temporary file, and both kinds of branches travel in fragments. A scan that lists no
rows ignores the parts.

**Cost.** The records of a moved row can be in another fragment. So a large branch that has changed any key gets no undo
statements.

**Tests.** `ForcedLargeCommitTest.CutCommitIsListedInFragmentsAndCanBeUndone` and
`ForcedLargeCommitTest.BranchInDoubtIsListedInFull`.
