# A scan during DROP DATABASE blocks a leaf (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** 400 tables with 62 indexes each were dropped while a client read a small table. The leaves stalled for over 1.5 s,
and were declared failed.

**Cause,** from reading the code. `TreeCursor::StartNextPart` visits all unflushed range deletions for each part between their
bounds, which is quadratic.

**Test.** No test shows this bug yet.
