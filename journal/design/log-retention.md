# Retaining and reading the log

**Problem.** A participant deletes a transaction's outcome about a second after the commit. A disk image from just before
the lazy commit record then has a prepare record that nobody can decide, and `FORCE`
[rolled it back](../bugs/fixed/recovery/force-old-disk-splits-commit.md). The outcome was still in the participant's log, but
only until the next checkpoint, and a restart deleted every segment that it did not replay.

| Option | Cost | Verdict |
|---|---|---|
| Sync the commit record before the acknowledgement | A second replication round for every commit across partitions | Rejected without a trial |
| Keep outcomes for a day | They are in memory and in every checkpoint. At 1,000 commits a second, that is 86 million entries | Rejected |
| Copy each old segment without its padding, and reuse the segment | A read and a write of every record, for ever | Not built. It would reach back much further under a light load, because a frame takes at least 4 KiB |
| Keep the segments themselves | No segment is reused until the size limit is reached, so that much is filled with zeros, once | Chosen |

Filling a file with zeros as the log does took 0.62 ms of CPU and 4.1 ms of wall time per MiB on a busy machine. That is
0.6 s of CPU for the default limit of 1 GiB per leaf thread, on a worker thread. The marketplace at scale 10 had written
80 MiB per thread after its load, and reuse had never begun before the first checkpoint at 128 MiB. Throughput with and
without retention was not compared.

The manifest lists the retained segments with their end times, so a restart does not read them. Damage in one is a gap for a
reader, and not a loss of the copy. Catch-up keeps its former horizon: replaying a long log can be slower than a snapshot.

**The reader** passes over a thread's log once for all requested partitions. The log also holds tails that a later primary
replaced, and tails that a checkpoint repeated. So the reader holds each record back until a later record shows that it is
committed. After an unreadable frame it drops what it holds, because that frame could have replaced it. It pins no segment, so
a slow reader cannot fill a disk; it gets a gap instead.

**A wrong guess.** I assumed that the forced copy's log would be there for the whole recovery. But `REMOVE LEAF ... FORCE`
without a spare moves the partitions to other pairs, and in the simulator the copy was deleted within 60 ms. Two whole
transactions were then reported as cut. The master now keeps surplus copies until the repair ends, and the search for cut
transactions is part of the repair. A copy built from a snapshot still has no earlier log. Sending the retained records along
was not built.

**Independent check.** If no log reaches back to a prepared branch's transaction, `FORCE` rolls that branch back, even if the transaction
had committed. A model-run review that had not written this page found that no rule can be right: an abort leaves no state, and neither
does a commit whose outcome and log have expired. Only unlimited retention would keep them apart. The report has the branch's rows.
`GapInTheLogsIsReportedWithTheRowsOfTheBranch` shows the cut commit as an expected failure.
