# A paused aggregator wrote after `read_only` was on

**Found by** independent model-run tests of the binary log and of the standby.

**Symptom.** An aggregator that was paused during `SET GLOBAL read_only = ON` acknowledged inserts after it resumed. A switchover or a
move back to MySQL lost them.

**Cause.** Only the session tested the variable, in its aggregator's copy of the catalog. The statement's global lock had ended by then.

**Fix.** Each write call names the catalog version that admitted it. `SET GLOBAL` raises a durable barrier at its own version in every
partition before it releases the lock. A refused statement fetches the catalog and gets error 1290. Changes of accounts test the variable
again in the catalog that they change. A lease on the aggregator would not do: it can pause between the test and the write.

**Cost.** A write call grows by a few bytes, which 0.4.0 ignores. If a partition and an aggregator are both unavailable, no answer is
safe, so the statement turns the variable on and fails with error 1213 after about 10 s.

**Test.** `ReadOnlyTest`.

A `LOAD DATA` that runs as a job needed [a further fix](load-after-read-only.md).
