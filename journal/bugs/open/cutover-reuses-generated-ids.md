# The source's generated ids are generated again after a cutover (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** The source inserted and deleted 50 rows within one batch of the channel. After the cutover, Twinleaf generated one
of their ids again.

**Cause,** from reading the code. `RowApplier::AddNetChange` cancels an insertion against a later transaction's deletion, so the
id never raises the table's `AUTO_INCREMENT`.

**Test.** `test_ids_of_deleted_rows_are_not_generated_again` in `tests/cluster/binary_log/test_channel_differences.py` is
expected to fail.
