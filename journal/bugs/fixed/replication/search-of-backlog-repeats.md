# A lagging channel searched its backlog again and again

**Found by** an independent model-run test of [the comparison of definitions](channel-ignores-source-definitions.md).

**Symptom.** A channel that lagged behind a change of the order of columns or `ENUM` members applied only a few megabytes for each connection.
With `net_write_timeout = 1` at the source and 300 MB of backlog, it had applied 348 of 1,501 transactions after 40 seconds.

**Cause.** The channel takes no events while it searches the backlog for that change. If the search outlasted `net_write_timeout`, the source
closed the channel's connection, and the next one started the search again.

**Fix.** The channel sets `net_write_timeout` of its sessions to one day.

**Cost.** A source keeps the connection of a suspended aggregator for that long, or until the channel connects again.

**Test.** `test_connection_of_a_busy_channel_outlasts_net_write_timeout`.
