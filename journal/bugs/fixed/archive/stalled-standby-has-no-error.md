# A stalled standby showed no error

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the source had moved its archive, or while its leaves were down, the standby showed a growing lag and no `Error`.
A promotion after such a move lacked all later writes, without a warning.

**Cause.** A round without tasks counted as progress, and the former archive did not say that it had ended.

**Fix.** Such a round is an error, which is shown after 5 s. `SET GLOBAL log_archive` writes the next location to the former archive,
if that is reachable. The status names it, and a promotion warns. It does not fail, because the new location can be lost.

**Cost.** A round without tasks makes four more requests.

**Test.** `StandbyTest.ReportsASourceThatIsSilentOrHasMovedItsArchive`.
