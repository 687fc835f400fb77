# A global sql_log_bin of release 0.4.0 took writes out of the binary log

**Found by** an independent model-run test of [the fix of `sql_log_bin`](sql-log-bin-has-no-effect.md), which caused it. No release had the bug.

**Symptom.** Release 0.4.0 accepted `SET GLOBAL sql_log_bin = 0` without an effect. After the upgrade, each session started with that
value, and no statement could remove it. `SET sql_log_bin = DEFAULT`, or the restore of a saved value, then turned the logging off.

**Cause.** `SET GLOBAL` refused the variable, but its stored value was still read.

**Fix.** `IsSessionOnly()` lists the variable, so its stored value is ignored. That has no cost.

**Test.** `MetadataTest.IgnoresAStoredValueOfSqlLogBin`.
