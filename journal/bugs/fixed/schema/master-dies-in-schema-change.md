# A table refused all statements if the master died in its schema change

**Found by** the independent model-run check of client histories.

**Symptom.** Reads and writes got error 1213 until there was a new master.

**Cause.** The job could fence the old version before any other node knew that the new one was committed.

**Fix.** Before a fence, the job waits until a majority of the voters reports the new map. That adds one poll to each
step.

**Test.** `SchemaFenceTest.RequiresNoDefinitionThatOnlyTheMasterHas`.
