# Time zone names were case-sensitive

**Found by** the independent model-run test of values and writes.

**Symptom.** `CONVERT_TZ` with `America/New_york` gave NULL, which an `UPDATE` stored.

**Cause.** The name was used as a file path.

**Fix.** Each component is looked up without case in its directory.

**Test.** `tests/sql/answers/temporal_functions.test`.
