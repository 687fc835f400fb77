# CHECK REPLICAS once did not report equal copies after a full disk (open)

**Found by** the fault scenarios `full-disks`, in one of 31 runs on a busy machine.

**Symptom.** The checker reported "copies not equal". Its row was not kept, so it is unknown whether the result was
`failed` or `different`. After a restart the kept copies were equal, but the scenario had dropped its large table by
then.

**Cause.** Unknown. It did not recur in six longer runs, or in about 1,250 checks beside writes and pauses.

**Fix.** None.

**Test.** `test_history_keeps_the_promises[full-disks]` prints the row if it recurs.
