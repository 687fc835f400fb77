# A takeover fences all witnesses

## The problem

The first version of the [log witnesses](log-witnesses.md) fenced two of three witnesses. A comparison with release
0.3.0, which never replaced a solo leaf automatically, found four regressions. A scripted test showed each.

| Promise | Regression |
|---|---|
| 6 | A solo leaf stopped if one witness was down, another had restarted, and there was no quorum of voters |
| 4 | A single witness that returned with a stale disk image revived a replaced primary |
| 4 | So did a sole voter, by its lease |
| 6 | A lease came only with the answer to an update, which waits for a sync. Stalled disks of the witnesses stopped reads too |

## What cannot be had together

Let Q be a set of nodes with which the solo leaf A serves although one of them, X, has restarted. Let F be a set of
nodes with which the partner B takes over from an A that does not answer. Suppose that the sets share only X. Pause A,
let B take over and write while F is partitioned from the other nodes, restart X with an image from before the pause, and
resume A with Q alone. No node in Q has a trace of the takeover, so A serves as after an ordinary restart of X. Therefore
**every Q and every F must share two nodes**, whatever the protocol.

Release 0.3.0 serves with any write quorum of witnesses as Q, if one of them is an aggregator. So:

| Witnesses | Q | F |
|---|---|---|
| 3 | Any two | All three |
| 2 | Either one | None exists |
| 1 | That one | None exists |

## Options

| Option | Result |
|---|---|
| Fence two of three, and let a restarted witness wait for the voters | The first version. It gives up part of promise 6 for a recovery that no promise includes |
| Fence all three | Chosen. A witness that fails with the solo leaf or after it delays the takeover until it returns, or until `FORCE`, which replays the same records |
| Take a closed port as proof that A has ended | A firewall or a proxy also refuses connections |
| Let a takeover with two witnesses wait some seconds, and trust shorter restarts | It only moves the limit, and a reboot takes longer than the 10 s of promise 5 |
| Fence two witnesses and all aggregators | It helps only if no witness is an aggregator, and needs a joint change of the set of aggregators. Not built |

None of these was measured, because the choice changes no message of a healthy takeover or commit.

The argument needs an A that may still run. If a later start of A has reported a refusal, the process that served has
ended, and a read quorum is enough as before. That covers a solo leaf that returns with a stale or damaged disk.

With one witness, that is now the only automatic takeover. The alternative would stop a cluster with one aggregator at
each restart of that aggregator while a leaf is down. With two witnesses, the takeover stays, and
[one regression remains](../bugs/open/restarted-one-of-two-witnesses.md).

Any automatic takeover has one more cost. If the master fails after a candidate has fenced a paused A, then A cannot
resume until there is a master again, because the candidate's confirmation may have been committed. That is a failover
without a master, which promise 5 has always excluded.

## Wrong guesses

- **Fences on all three are enough.** The assumption is one stale disk *at a time*. A lost fence was never stored again,
  so two witnesses could lose theirs in turn. A witness now also ignores a primary that its map shows as replaced.
- **A refusal counts whenever the candidate sees it.** The model found a trace of 15 steps: the witness loses its fence
  after its answer, and A commits a write before it restarts and refuses. The refusal must precede the fence.
- **A failed witness can be avoided for 10 s at no cost.** In a small cluster, the set of witnesses shrinks meanwhile,
  and a takeover then needs more of those that remain. Ending the suspicion at the node's restart did not cover a short network
  failure. A primary with fewer than three witnesses now probes the suspected nodes.

## Safeguards removed in C++

Each of these was removed in turn, to see a scripted test fail: the new primary's record of its own epoch, the
candidate's record, the retention and the truncation of the candidate's tail, the sync before a position is published,
the refusal of a record without its predecessor, the aggregators' veto, the check for restarted aggregators, the check
that the drop was witnessed, the epoch after a restart, and the fence by the map. Three removals passed at first. A
client's write had hidden the missing record of the new epoch, and no test had a witness that regains room or an
aggregator that restarts.
