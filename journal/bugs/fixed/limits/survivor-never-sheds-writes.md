# An overloaded leaf never shed multi-row writes

**Found by** the independent model-run test of recovery and overload.

**Symptom.** After a leaf died in a pair at 80% load, the latency of updates of 300 rows grew to 14 s, and nothing was
refused.

**Cause.** The load monitor measures the duration of a loop iteration. Long writes wait in a queue of their own, of
which an iteration resumes two, so iterations stayed short.

**Fix.** `WriteBacklog` counts the calls in that queue. From 1 s after it has reached 256, and until it has halved, the
leaf refuses calls beyond 256 of the programs that are queued. A request limit at the aggregators was rejected on paper,
because 256 slow updates would use it up and shed every point read. The cost is error 1213 for more than 256 concurrent
long writes on one leaf thread, also in a transaction with locks elsewhere if the call has several partitions. Writes
whose plans all differ are still bounded only by fibers and memory.

**Test.** `WriteBacklogTest`.
