# A RANGE frame beyond the last date had only its peers

**Found by** the independent model-run test of values and writes.

**Symptom.** With `INTERVAL 5 DAY FOLLOWING`, 9999-12-29 did not count 9999-12-31.

**Cause.** The boundary overflowed to NULL, which stands for a NULL key.

**Fix.** It saturates.

**Test.** `tests/sql/answers/window_frames.test`.
