# A lasting rise in latency demoted a leaf for ever

**Found by** a model-run review of the detection of slow links.

**Symptom.** After a route change that added 40 ms, the leaf stayed `degraded`, and its pair had one copy, until a restart.

**Cause.** Round trips were compared with the shortest one that the process had ever seen.

**Fix.** They are compared with the shortest one of the last 10 to 20 minutes. So a link that stays slow then counts as
distance, like one that has always been, and its leaf serves again.

**Test.** `LinkMonitorTest.LastingDelayBecomesDistance`.
