# The repair of a reference table waited for the pair of partition 0

**Found by** an independent model-run test of forced recoveries.

**Symptom.** One of three pairs was down, and another was forced. Joins with a reference table got error 1213, although the third pair had its rows.

**Cause.** The repair copied from the first partition that was not forced, whether or not it served.

**Fix.** It prefers one that serves.

**Test.** `ReferenceRepairTest.NeedsNoParticularHealthyPair`.
