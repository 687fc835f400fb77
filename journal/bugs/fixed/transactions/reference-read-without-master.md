# Reads of a reference table chose a copy that could not answer

**Found by** the independent model-run check of client histories.

**Symptom.** Without a master and with one dead leaf of four, 64 of 300 reads got error 1213.

**Cause.** The dead leaf's partner answered, but had no lease. The aggregator did not note that error, and tried no
other copy.

**Fix.** The error names the stalled partition. The aggregator avoids that leaf for 10 s, and restarts the statement on
another copy. A statement that cannot restart, such as one with side effects, still gets the error when it is the first
to find the stall.

**Test.** `MasterLossTest.ReferenceTableIsReadFromTheHealthyPair`.
