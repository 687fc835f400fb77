# A new master confirmed the wall clock of its own machine

**Found by** an independent model-run test of client histories.

**Symptom.** One machine with an aggregator and a leaf had a clock that was ahead. Just after that aggregator had become the master,
row expiration deleted all rows of the leaf's primaries, although they had a day to live.

**Cause.** A new master has no readings of other clocks, and omitted their median from its replies. The leaf took that for a master of
release 0.4.0, and replaced its reading by the master's clock. The median also used the master's own failure domain until another reported.

**Fix.** Such a reply says that the median is unknown, and the node keeps its reading. Each failure domain counts as one clock, and the
master's own never confirms it, unless the cluster has only one domain.

**Cost.** A node that starts while only the master's domain runs deletes nothing by age until another domain reports.

**Test.** `SharedWallClockTest.NewMasterDoesNotConfirmTheClockOfItsOwnMachine`.
