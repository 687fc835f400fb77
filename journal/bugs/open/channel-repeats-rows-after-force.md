# After FORCE, a channel applies transactions a second time (open)

**Found by** an independent model-run test of feature interactions.

**Symptom.** The pair with the channel's row of `applied_gtids` was lost, and restored from the archive. The channel continued
from the older GTIDs, and 62 to 76 rows of a table without a primary key existed twice. It had all GTIDs and no error. A channel
can also lack the lost rows, and keep a gap in its `Executed_Gtid_Set` without an error.

**Cause,** from reading the code. `ChannelApplier::ApplyWhile` trusts `ReadAppliedGtids`. Unlike the binary log and table locks,
it does not compare `SumLossEpochs`. If the rows are lost and the GTIDs survive, the channel skips those rows for the same
reason.

**Test.** `test_channel_neither_repeats_nor_skips_rows_after_force` in `tests/cluster/binary_log/test_channel_differences.py` is
expected to fail.
