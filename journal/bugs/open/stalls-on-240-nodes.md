# Outages and stalls on 240 nodes (partly open)

**Found by** the fault checker and load tests.

**Symptom.** These are timings of a large cluster on commit fbb7d93.

| Scenario | Measured | Cause |
|---|---|---|
| `ten-leaves-kill`, `pair-freeze` | An outage of 10.55 s, and errors on other partitions | Unknown. Two clusters stalled together, which [blocked log output](../fixed/operations/blocked-log-output.md) would explain |
| [25 failovers at once](../../design/degraded-nodes.md); no scenario | An outage of 12.6 s on 8 cores. On slow networks, an election of 6.4 s | Copies of the whole map; see below |
| `bulk-load`, `heavy-large-rows` | A leaf is silent for 0.5 to 0.7 s | Rows of 60 MiB are copied several times on the event loop. Unknown for loads |
| `heavy-idle-transactions` | A gap of 0.255 s; also 0.17 to 0.27 s on 6 leaves of a busy machine | In two of three histories, the simultaneous rollback of the closed connections delayed others by about 0.15 s. Longer delays occurred at other times too |
| `pair-freeze`, `leaf-old-disk-forced` | One REPEATABLE READ read on a healthy partition got error 1213 | Probably the [missing clock](snapshot-refused-during-failover.md), which is fixed |

**Mass failovers.** In the simulator, 25 leaves of 200 that die 5 ms apart cause 61 versions of a map of 350 KB. The protocol
needs 0.2 s for them, so the rest of a real outage is computation and transfers.

| Cause | Fix, ported from the [refused submission](../../design/refused-submission.md) |
|---|---|
| Every node copied and freed the whole map for each version. That was over 60% of the simulator's profile | Versions share their unchanged partitions. With that, all nodes together need 21 s of CPU time on a busy machine |
| The voters got the whole map with each version, ahead of their heartbeats: 5.3 MB for one failover with a catalog of 256 KiB | It is compressed against the voter's version |

That submission measured outages of 1.9 to 3.2 s with both. It also had a shorter election timeout, which would depose an
overloaded master sooner, and one pre-vote at a time, which did not shorten its slowest election. Those are not ported.

**Results on 240 nodes,** one run each, beside other work:

| Scenario | Commit | Longest outage or gap |
|---|---|---|
| `ten-leaves-kill`, `pair-freeze`, `rebalance`, `bulk-load`, `large-transactions-with-faults` | 3b9002a | 1.1, 0.7, 1.2, 2.1 and 1.3 s; all pass |
| `twenty-five-leaves-kill`, `twenty-five-leaves-freeze` | Just before bbc15d8 | 1.9 s each; both pass |
| `heavy-idle-transactions`, with [paced rollbacks](../fixed/limits/idle-transactions-fill-reserve.md) | e98bcf9 | 0.248 s, after 0.30 s on 3b9002a |
| `heavy-unread-results`, with the [admission of scans](../fixed/limits/unread-fan-out-memory.md) | e98bcf9 | 0.21 s, after 1.02 s on 3b9002a |
| `heavy-sorts`, `heavy-locking-reads` | e98bcf9 | **0.26 s each,** against a limit of 0.25 s. On an idle machine and 36ab33d, 0.15 and 0.16 s |
| `heavy-batch-lookups` | 36ab33d | **0.33 s** on an idle machine. The cause has not been examined |

A sampler of CPU time found no turn of over 25 ms on a SQL thread or a leaf's shard thread during the loads of `heavy-batch-lookups` on 100
leaves, and of `heavy-sorts` and `heavy-large-transactions` on 60. So their gaps are probably waits for a core or the shared disk. That was not measured.

**Failed attempts.** For `heavy-idle-transactions`, a limit of 4,096 rollbacks per tick showed no gain. Freeing their rows on a
worker raised the gap from 0.16 s to between 0.20 and 0.40 s, in three runs each at a load average of about 30. Both were dropped.

**Tests.** `MapDeltaTest.VersionsShareTheirUnchangedPartitions` and
`FailureDetectionTest.FailoverDoesNotSendTheWholeMapToTheVoters`. The gap in `test_heavy_client_disturbs_no_others` is an expected failure,
and one of 2 s fails that test.

## Slow statements in `heavy-sorts`

Eight spilling `COUNT(DISTINCT ...)` over 10 million values share one aggregator thread. Each takes 76 s on an AMD EPYC, and over the scenario's limit of 120 s on an
Intel Xeon, [as measured earlier](../fixed/limits/heavy-sorts-measures-speed.md). The test expects the violation `slow statement`.
