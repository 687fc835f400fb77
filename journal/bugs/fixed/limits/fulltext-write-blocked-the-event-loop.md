# Writing or indexing a long text caused failovers

**Found by** independent model-run tests of features and of crashes.

**Symptom.** An `UPDATE` of a text of 5 MB with a full-text index failed both leaves in turn. `ADD FULLTEXT` repeated that after each failover.

**Cause.** The words of a text were split, collated and sorted in one turn of the event loop. Each key repeated the primary key, outside the memory
budget.

**Fix.** Writers, index builds and the sampler of statistics run that work as a long step, and report their progress while they compare the old and
the new words. `FulltextKeys` stores the primary key once and counts against the budget. An index build also decodes and sorts large extracts off its
job thread.

**Cost.** A text of 32 KiB or more takes a switch to a `compute` thread, and reserves twice its size. An index build gets error 1041 if the entries of
one row exceed the budget.

**Tests.** `LongStepTest.SplitsALongTextIntoWords`.
