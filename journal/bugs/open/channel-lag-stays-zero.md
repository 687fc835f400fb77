# A lagging channel reports no lag (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** `Seconds_Behind_Source` was 0 at a lag of 30 s.

**Cause,** from reading the code. `BeginBatch` stores the lag inside the transaction that it applies, and `ApplyWhile` stores 0
after a slow batch.

**Test.** No test shows this bug yet.
