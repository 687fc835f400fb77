# A scan during DROP DATABASE blocked the event loop

**Found by** an independent model-run test of the storage on a leaf.

**Symptom.** While 400 tables with 62 indexes each were dropped, a scan of a one-row table blocked a leaf for over 1.5 s, and
both leaves failed in turn.

**Cause.** The row cache reads ahead to the end of the partition. The LSM cursor visited all unflushed range deletions for each
part between their bounds, which is quadratic, and no limit counted those parts. Each lookup and each flushed entry also visited
all of them.

**Fix.** A write layer indexes its range deletions by key, in immutable arrays that readers use without a lock. A cursor sorts
the bounds once. A read-ahead, or a scan on the event loop, gives up at once if more than 64 deletions overlap its range; the
read then uses its exact range, or another thread.

**Cost.** About 100 bytes for each deletion until its flush. Tables next to many dropped ones get no read-ahead until then.

**Test.** `LsmTreeTest.ScanOnTheLoopPassesOnlyFewRangeDeletions` and `LsmTreeTest.ReadsAgreeWithAModelAfterManyUnflushedRangeDeletions`.
