# A reader of the binary log takes an aggregator past its memory limit (open)

**Found by** an independent model-run test of the binary log.

**Symptom.** At the update of a row of 50 MB, the aggregator of a reader had a peak of 730 MiB with a limit of 256.

**Cause,** from reading the code. `ChangeSource::Poll` does not charge the copies of a row.

**Test.** No test shows this bug yet.
