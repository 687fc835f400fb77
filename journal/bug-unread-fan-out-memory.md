# Unread results of many leaves exceeded the memory limit

**Found by** the fault scenario `heavy-unread-results` on 240 nodes.

**Symptom.** 600 unread scans took an aggregator to 242% of 128 MiB. On 6 leaves of a busy machine the memory held, but
other clients had a gap of 0.34 s.

**Cause.** A result reserved its windows only after the first reply of every leaf thread, so in a burst all results held
replies that nothing counted. Streams that had ended were never counted.

**Fix.** Each reply counts when it arrives, and a result that does not fit is cancelled at once. Admission before the
first round was rejected, because it would also limit scans with short results. Charging ended streams their whole size
refused a result of four large rows, so they pay at most one window.

On 6 leaves, one run of the scenario passed with a gap of 0.23 s and 68% of the limit. It has not run on 240 nodes
again.

**Test.** `test_unread_fan_outs_keep_to_the_memory_limit`.
