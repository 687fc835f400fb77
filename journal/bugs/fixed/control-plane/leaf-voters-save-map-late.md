# Leaf voters lost a catalog change in a restart

**Symptom.** In the simulator, voters that are leaves reported a map version to a poll, lost power, and returned without that version's catalog.
Without a master, logins and map counters rely on such polls.

**Cause.** Leaves spread their saves of the map over up to a minute, and voters were no exception. Even before that, a reply could precede the save.

**Fix.** A voter saves a changed catalog at once. That alone would only narrow the window, so every node also delays its reply until the save has ended.

**Test.** `MasterFailureTest.LeafVotersKeepACatalogChangeThroughPowerLoss` failed without the fix.
