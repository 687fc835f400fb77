# `FORCE` listed whole transactions as cut once the forced copy had lost its log

**Found by** an independent model-run test of client histories with large transactions.

**Symptom.** If another pair was down during the command, or a leaf restarted, the undo statements halved complete transfers.

**Cause.** Only the forced partition's log shows which commits after its last close record have survived. A move or a rebuild
deletes that log, and the scan ignored the gap.

**Fix.** The partition stores a bound on its surviving commits with the interval. A commit in a gap below that bound is
`possibly_cut`. The master could not store the bound, because the partition can move before the first scan. The statement also
warns while its report is incomplete.

**Test.** `LateReportTest.WholeTransactionIsNotCutAfterTheForcedLogIsDeleted`.
