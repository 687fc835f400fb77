# One failed read made a time zone unknown

**Found by** reading, in the independent model-run test of operations.

**Symptom.** After one `EMFILE`, `CONVERT_TZ` would return NULL for that zone until a restart.

**Cause.** Abseil caches failures by name, and every failure counted as an unknown zone.

**Fix.** A failed read is error 1030. Abseil gets only files that could just be read, and another spelling of the path
after a failure.

**Test.** `TimeZoneTest.LackOfDescriptorsIsATemporaryError`.
