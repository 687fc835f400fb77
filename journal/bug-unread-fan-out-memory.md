# Unread results of many leaves exceed the memory limit (open)

**Found by** the fault scenario `heavy-unread-results` on 240 nodes.

**Symptom.** 600 unread scans took an aggregator to 242% of 128 MiB. On 6 leaves of a busy machine the memory held,
but other clients had a gap of 0.34 s.

**Cause.** A result reserves its windows only after the first reply of every leaf thread, and the state of its requests
is not counted.

**Open.** Fan-outs need admission control for their first round, and windows that start small. That changes the flow
control of every read. Not attempted on this code.

**Test.** `test_unread_fan_outs_keep_to_the_memory_limit` is expected to fail. With its 24 leaves the peak varies, and
can stay within the limit.
