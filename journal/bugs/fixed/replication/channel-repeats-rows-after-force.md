# After FORCE, a channel applied transactions a second time


**Found by** an independent model-run test of feature interactions.

**Symptom.** The pair with the channel's row of `applied_gtids` was lost, and restored from the archive. The channel continued
from the older GTIDs, and 62 to 76 rows of a table without a primary key existed twice. It had all GTIDs and no error. A channel
can also lack the lost rows, and keep a gap in its `Executed_Gtid_Set` without an error.

**Cause.** `ChannelApplier::ApplyWhile` trusts `ReadAppliedGtids`. Unlike the binary log and table locks,
it does not compare `SumLossEpochs`. If the rows are lost and the GTIDs survive, the channel skips those rows for the same
reason.

**Fix.** The channel's catalog entry has the cluster's id and `SumLossEpochs` from its first run. The applier compares them
before each commit and schema change, and stops. `START REPLICA` is refused too, until the channel is created again. A channel
of release 0.4.0 or of a promoted standby gets the values when it next runs.

**Cost.** Every `FORCE` ends all channels, also if it has lost none of their rows. A channel of release 0.4.0 needs the master
once to continue.

**Tests.** `test_channel_stops_after_force_until_it_is_created_again`.
