# A channel stopped at the views of Twinleaf's own binary log


**Found by** an independent model-run test of crashes, hangs and stalls.

**Symptom.** A channel from another Twinleaf cluster stops at every `CREATE VIEW`.

**Cause.** The binary log creates views with `SQL SECURITY INVOKER`, which Twinleaf does not support.

**Fix.** The channel removes the fixed definer and security clause of such a statement, so the view belongs to the channel's
account. An invoker's view of MySQL still stops it, because a definer's privileges would show other rows.

**Cost.** None.

**Tests.** `test_channel_follows_the_views_of_another_cluster`.
