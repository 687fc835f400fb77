# Outages and stalls on 240 nodes (open)

**Found by** the fault checker and load tests.

**Symptom.** These are timings of a large cluster, so the scenarios are their only tests. None has been repeated on 240
nodes with the present code.

| Scenario | Measured | Cause |
|---|---|---|
| `ten-leaves-kill`, `pair-freeze` | An outage of 10.55 s, and errors on other partitions | Unknown. Two clusters stalled together, which [blocked log output](bug-blocked-log-output.md) would explain |
| [25 failovers at once](degraded-nodes.md); no scenario | An outage of 12.6 s. On slow networks, an election of 6.4 s | Inferred: the voters get the whole map with every version, and the overloaded master loses its role |
| `bulk-load`, `heavy-large-rows` | A leaf is silent for 0.5 to 0.7 s | Rows of 60 MiB are copied several times on the event loop. Unknown for loads |
| `heavy-idle-transactions` | A gap of 0.255 s; also 0.26 s on 6 leaves of a busy machine | Perhaps the simultaneous rollback of 600 closed connections. With a limit of 4,096 branches per tick the gap on 6 leaves was 0.34 s, so that change was dropped |
| `pair-freeze`, `leaf-old-disk-forced` | One REPEATABLE READ read on a healthy partition got error 1213 | Unknown. Seen on a variant of the code with lazy snapshots, which have been removed |
