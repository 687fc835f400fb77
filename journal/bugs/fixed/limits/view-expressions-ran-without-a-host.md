# The expressions of a materialized view ignored the memory limit and blocked the event loop

**Found by** an independent model-run test of crashes.

**Symptom.** One JSON text of 10 MB took both leaves past their memory limit, again after each restart and also after the row was deleted. A regular
expression over 3,000 short rows caused failovers.

**Cause.** `ViewDelta` evaluated without an `EvaluationHost`, so no call reserved memory, yielded or left the loop.

**Fix.** It uses the host of its query or merge, and never records the host's error as a failure of the row. That alone would stop the merge for good
at an entry that gets error 1041. Recording 1041 as a failure of the row is wrong too, because the removal of the row may have more memory. So a query
falls back to the rows, and the partition discards its groups and builds them again. That build waits at the row until it is changed, while the log is
emptied.

**Cost.** Until then, the partition answers from its rows. The new build needs cluster version 6, because an older leaf would not delete the old
groups. Before that version the log grows, but the leaves serve.

**Tests.** `MaterializedViewTest.RecoversFromARowThatExceedsTheMemoryBudget`.
