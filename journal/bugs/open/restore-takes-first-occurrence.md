# A restore takes the first occurrence of an ambiguous time (open)

**Found by** a model-run review of the manual.

**Symptom.** After most clocks were set back by 22 s, `RESTORE ... UNTIL` with a time that occurred twice restored its first occurrence.
After a step of 3 s, it refuses that time as ambiguous.

**Cause.** The restore looks for a second occurrence only in about 5 s of log after the first.

**Test.** `RestoreMomentTest.TimeThatOccursTwiceAfterALargeStepIsRefused` is expected to fail.
