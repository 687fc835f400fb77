# Attempts to reproduce the unexplained observations of release 0.4.0

The journal of release 0.4.0 had observations without a confirmed cause. These attempts ran on one machine with 32 cores, beside other work
at a load average of 50 to 85.

## The clients of two killed aggregators

In the [rehearsal](separate-machines.md), those clients completed almost nothing for 90 s and 30 s, and lost their connections again about
every 13 s. The [fix of the load generator](../bugs/fixed/clients/load-generator-blocks-in-handshake.md) had only inferred that it explained both.

One process offered 500 statements/s on 833 TLS connections to two of five aggregators, through proxies with a round trip of 25 ms. Both
aggregators were killed after 6 s. The servers were the same in all runs, and the two generators alternated, with two runs each.

| Load generator | Completed in the 63 s after the kill | Lost connections |
|---|---|---|
| Release 0.4.0 | 140 and 68 statements, most of them in bursts 7 to 16 s apart | 1,763 and 1,640 |
| With the fix | The offered rate, from the third second on | 837, which is each connection once |

**Result: reproduced, and the cause is the generator.** The repeated losses fit logins that reach `connect_timeout` while the generator is
blocked in other handshakes.

## A failed dial that closes a new connection

One seed of `NodesRestartAtNewAddresses` had elected no master in 60 s, and the [polls of logins](lock-expiry-quorum.md) were postponed to avoid
that. With clients that log in during the restart, 3 of 200 seeds still failed. With former addresses that do not answer, 39 of 40 failed without any client.

**Result: a bug, which is [fixed](../bugs/fixed/control-plane/dial-to-former-address.md).** With the fix, real nodes that exchanged their
addresses among each other also served again after 5 to 10 s, in three runs.

## A healthy leaf that was declared stalled

The master had once done that during large [spilled transactions](spilled-transactions.md), and the effect of the fix was not measured.

Two leaves with one thread and 16 partitions ran ten transactions that each updated, locked or deleted 1 to 2 million rows, beside a client
with point reads. No leaf was declared failed, no statement got an error, and the longest read took 39 ms.

**Result: not reproduced.** The code without the fix did not run, so the cause stays probable.

## `REMOVE LEAF` without a result or a warning

An independent model-run test of 0.4.1 once waited 100 s for the removal of a pair, beside large transactions, a schema job and a fault of one node.

Five runs removed a pair beside six clients with overlapping transactions of 12 MB, which stayed open for up to 0.5, 5, 9, 13 or 20 s. The first
command returned after 4.6 s, and the others with their warning after 60.2 to 60.4 s. No client got an error, and the moves ended once the clients had stopped.

**Result: not reproduced.** The 60 s start again at each change of a partition, so progress after the 40th second would explain the observation.

## Not attempted

| Observation | State |
|---|---|
| Outages and errors on 240 nodes, and those of `bulk-load` | They need the whole machine. [Later runs](../bugs/open/fault-scenarios-on-240-nodes.md) have their results |
| The latency of five-minute runs, of a partner's return and of release 0.2.0 | They need an idle machine |
| 10,000 TLS logins on a busy machine | A [later run](../bugs/fixed/clients/reconnect-storm.md) on a less busy one completed all of them |
| `CHECK REPLICAS` without the result `equal`, and two stalls of the marketplace | The logs are lost. Stalled disks reproduce [the first](../bugs/fixed/replication/full-disks-check-not-equal.md) and [the second](../bugs/fixed/storage/slow-disk-blocks-leaf-threads.md) symptom |
| Error 1152 in `table-locks` | The logs are lost. The simulator reproduces [one of two possible causes](../bugs/fixed/transactions/unrelated-write-ends-table-lock.md) |
| A race in RocksDB's threads | It needs a build with ThreadSanitizer |
| The differences of random expressions in release 0.3.0 | A [later run](../bugs/fixed/sql/mixed-operand-types.md) classified its own |
