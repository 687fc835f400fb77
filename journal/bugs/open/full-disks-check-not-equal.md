# CHECK REPLICAS once did not report equal copies after a full disk (open)

**Found by** the fault scenarios `full-disks`, in one of 31 runs on a busy machine.

**Symptom.** The checker reported "copies not equal". Its row was not kept, so it is unknown whether the result was
`failed` or `different`. After a restart the kept copies were equal, but the scenario had dropped its large table by
then.

**Cause.** Unknown. It did not recur in six longer runs, or in about 1,250 checks beside writes and pauses.

**Fix.** None.

**Test.** `test_history_keeps_the_promises[full-disks]` prints the row if it recurs.

**Further runs.** It recurred once in 110 runs on an overloaded machine. The one row that was kept, of three, said
`single copy`. None of 3,190 extra checks said `different`, so a slow replica was probably dropped for a moment. In the
same runs, five failed because the leaf was demoted for slow reads before its disk was full, and one `disk-full` run had
an outage of 14.7 s, whose failover ended only when the leaf returned. Its cause is unknown.
