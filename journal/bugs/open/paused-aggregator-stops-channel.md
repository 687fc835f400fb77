# A paused aggregator stops a channel (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** The aggregator of a channel was paused for 2 s. Its successor connected with the same server id, so MySQL ended the
old connection with error 1236. The resumed aggregator stored that as the channel's error.

**Cause,** from reading the code. `GetClientError` takes every error 1236 as permanent, and `StopChannel` checks only `run_id`,
which a takeover keeps.

**Test.** No test shows this bug yet.
