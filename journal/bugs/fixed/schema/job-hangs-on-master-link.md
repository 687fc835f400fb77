# No job ended while the master could not reach one leaf

**Found by** an independent model-run test of client histories.

**Symptom.** While the packets between the master and one leaf were dropped in one direction, every partition stayed healthy, but no schema
change ended or showed an error. `SET GLOBAL read_only` waited for a cancelled one.

**Cause.** The master raises every barrier through its own links, and retried without a deadline. One missing link rightly causes no failover.

**Fix.** If a job has stalled and the master cannot reach a serving partition for 5 s, it stores that as the job's error. An aggregator that
reaches all partitions then takes the master's role, so the role cannot circle among aggregators that lack links. With manual elections, the
error remains for the operator. Relaying the barriers would have left the locks, batches and loads of a job.

**Cost.** Such a job takes over 10 s longer. A job that waits for a transaction sends one message to each leaf thread every 5 s. Without a
job, the master stays, and the rows of that leaf expire only once the link is back.

**Test.** `MasterLinkTest`.
