# A paused aggregator stopped a channel


**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** The aggregator of a channel was paused for 2 s. Its successor connected with the same server id, so MySQL ended the
old connection with error 1236. The resumed aggregator stored that as the channel's error.

**Cause.** `GetClientError` takes every error 1236 as permanent, and `StopChannel` checks only `run_id`,
which a takeover keeps.

**Fix.** The error for a second connection with the same server id is retryable. A thread that is no longer assigned does not
stop the channel.

**Cost.** None.

**Tests.** `test_channel_outlasts_a_connection_with_its_server_id`.
