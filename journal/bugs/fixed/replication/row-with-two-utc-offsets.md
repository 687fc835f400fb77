# A MySQL replica computed other values for a row with two UTC offsets

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** A session with `time_zone = 'Europe/Berlin'` wrote a row whose generated columns convert one `TIMESTAMP` in January and
one in July. The replica stored other values, without an error.

**Cause.** The log had one fixed offset for each row, and none reproduces both values.

**Fix.** For such a row, the log names a zone that reproduces the values. The candidates are one zone for each set of rules that has
changed its offset since 2015.

**Cost.** A replica without time zone tables stops at such a row. The aggregators need equal time zone data, as they do for queries.

**Test.** The cases `two-offsets` and `two-offsets-and-one` of `test_replica_keeps_local_dates`.
