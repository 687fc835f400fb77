# A partition that moved could leave a gap in the log archive

**Found by** an independent model-run test of the log archive.

**Symptom.** `REMOVE LEAF` of a pair, followed by SIGTERM, left a gap in a healthy archive in 3 of 13 removals. A replica
rebuild or two moves during an outage of the storage left one too, although a running leaf had the records.

**Cause.** Neither `REMOVE LEAF` nor a graceful stop waited for a former primary's last records, which the new copy's log lacks.
And a writer continued after the inventory's last range, so a former primary skipped its records if the successor wrote first.

**Fix.** Both wait now, for at most 20 s and 10 s. The gaps are stored in the archive, and any leaf thread whose retained log has
their records writes them to a new stream. That also covers a former primary that has restarted, and clocks that differ.

**Cost.** `REMOVE LEAF` takes one or two seconds longer with an archive. Each leaf thread lists one directory every 10 s, and reads
its retained log once for each new gap, and after each restart while a gap remains. Nothing is retained for longer.

**Test.** The first four tests of `ArchiveGapTest`, and `RandomRestoreTest`.
