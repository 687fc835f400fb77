# A partition that moves can leave a gap in the log archive (open)

**Found by** an independent model-run test of the log archive.

**Symptom.** `REMOVE LEAF` of a pair, followed by SIGTERM, left a gap in a healthy archive in 3 of 13 removals. A replica
rebuild or two moves during an outage of the storage leave one too, although a running leaf has the records. No earlier backup
can be restored to a moment after the gap.

**Cause,** from reading the code. Neither `REMOVE LEAF` nor a graceful stop waits for `StreamWriter` to archive a former
primary's last records, which the new copy's log lacks. And `StreamWriter::ResumePartitions` continues after the inventory's
last range. So if a successor that was built from a snapshot writes first, the former primary skips the records that only it
has.

**Test.** No test shows this bug yet.
