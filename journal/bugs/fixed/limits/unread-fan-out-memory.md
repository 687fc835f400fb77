# Unread results of many leaves exceeded the memory limit

**Found by** the fault scenario `heavy-unread-results` on 240 nodes.

**Symptom.** 600 unread scans took an aggregator to 242% of 128 MiB. On 6 leaves of a busy machine the memory held, but
other clients had a gap of 0.34 s.

**Cause.** A result reserved its windows only after the first reply of every leaf thread, so in a burst all results held
replies that nothing counted. Streams that had ended were never counted.

**First fix.** Each reply counts when it arrives, and a result that does not fit is cancelled at once. Charging ended
streams their whole size refused a result of four large rows, so they pay for at most 512 KiB or one window. That sufficed
on 6 leaves. On 200, the aggregator still reached 244%, and 34 leaves up to 182%: every leaf sends its first reply unasked,
so each had 600 of them queued before a cancellation could arrive.

**Second fix.** A thread limits the scans that wait for their first replies, by the size of their windows
(`ScanAdmission`). A plan whose latest result was short is exempt, and a round that is older than 0.2 s no longer counts,
so slow scans and silent leaves block no others. The cost is that a burst of long results starts a few at a time.

**Third fix.** Each waiting scan had its own list of all 3,200 partitions. They now share one, which lowered the peak of one
aggregator with 200 leaves from 108% to 72%.

**Test.** `test_unread_fan_outs_keep_to_the_memory_limit` and `test_waiting_scans_of_many_partitions_keep_to_the_limit`.
