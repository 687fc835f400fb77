# The source's generated ids were generated again after a cutover


**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** The source inserted and deleted 50 rows within one batch of the channel. After the cutover, Twinleaf generated one
of their ids again.

**Cause.** `RowApplier::AddNetChange` cancels an insertion against a later transaction's deletion, so the
id never raises the table's `AUTO_INCREMENT`.

**Fix.** The applier raises the table's sequence past the highest id of all new rows, including those that it cancels.

**Cost.** None.

**Tests.** `test_ids_of_deleted_rows_are_not_generated_again`.
