# A quorum for the expiry of a table lock

## Problem
Each participant forgot a [table lock](table-locks.md) when its own lease expired, but the holder needed only half of the partitions.
So [an aggregator and a leaf on the other side of a network partition wrote](../bugs/fixed/transactions/partitioned-aggregator-ignores-locks.md)
while `UNLOCK TABLES` succeeded. A scripted simulation showed it.

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| `UNLOCK TABLES` fails whenever an aggregator and a primary are unreachable | No lock would work while the master and one pair are down |
| Only the holder can end a lock | A dead holder would block its tables until an operator acts |
| The holder's existing quorum, half of the partitions, decides | With two pairs, an expiry would need every leaf |
| The voters, or all nodes of the map, decide | Nodes that died long before would prevent a lock. The master and one pair can be three of five voters |
| Up to nine nodes that answer at the grant decide | Chosen. It refuses no lock that was granted before. The limit of nine keeps a dead holder from opening a link between any two nodes |

## Why it is safe
The holder relies on each SQL thread's own lease, or else on the leases of at least half of the arbiters. A thread removes the lock
only when its lease has expired and more than half of the arbiters have none at one instant. The holder then has neither, and a lost
lock never returns. A leaf retains its fence by the same rule, which covers an aggregator that has missed the grant.

Votes arrive at different times, so an arbiter could vote and then confirm a renewal. A permanent vote would make each rolling restart
cost the holder its arbiters. So a vote binds the arbiter for 600 ms, and the poller uses it for 545 ms.

With an odd number of arbiters, both sides need a majority. Letting the holder keep the smaller half was rejected: with two machines
of one aggregator and one leaf each, the death of the holder's machine would then leave the tables locked.

## What is impossible
Take an aggregator and a pair that are isolated, and then a lock or a `DROP USER` on the other side. The isolated nodes receive exactly
the messages that they receive if all other nodes have died. They must then serve, because reads and writes need neither the master nor
another pair, so they serve in both cases. The other side receives exactly the messages that it receives if the three nodes have died.
It must then grant the lock, which may need neither the master nor any one pair. Refusing the `DROP USER` would only keep the account
valid on all aggregators. A node that restarts in isolation is in the same position, unless every lock costs a disk write on every node.

An independent model-run review confirmed this argument. Each remedy needs a lease that the isolated side renews with a majority, and
the promise that one pair serves without a master and without the other pairs forbids that.

So the product reports the condition:

| Case | Report |
|---|---|
| The leaf returns and reports a write | Error 1152. A read can precede that report by up to one renewal, but `UNLOCK TABLES` waits for it |
| The holder does not reach the leaf, but a master does | The leaf is not dead, so the argument does not apply, and `UNLOCK TABLES` fails |
| The leaf stays unreachable, is replaced, or restarts and loses its report | `UNLOCK TABLES` names it and the unreachable aggregators in a warning |
| An aggregator has not confirmed an account change | The statement names it in a warning, and `SHOW AGGREGATORS` shows when it has the map version |

A replaced primary acknowledges nothing, but it can have done so between the grant and its replacement. So it stays in the warning.

## Accounts that a leaf knows
The argument does not cover an aggregator that reaches a leaf with the newer map. Its open sessions kept reading there. A first test
passed without any fix; with each of the four leaves in turn, three failed. The aggregator now polls all nodes while it reaches neither a master nor
a majority of the voters. An account version in each request would close the remaining seconds, but would cost every statement, and the
warning already names that aggregator.

The first version polled from the node's start, and one of the 20 seeds of `NodesRestartAtNewAddresses` then elected no master in 60 s.
A failed dial to an old address also closes a connection that the peer has just opened. The polls now begin after a master's confirmation
or a login's own poll. Only an administrator can log in before that. The link's behaviour has since been
[fixed](../bugs/fixed/control-plane/dial-to-former-address.md).

## Costs
- Taking a lock needs one more round trip. That was not timed. Without a lock, the arbiters have no message and no timer.
- A holder that loses an aggregator and more than half of its arbiters during the lock now loses the lock. With two aggregators, that is
  the other aggregator and one of two leaves, or two of four.
- If the holder dies with half of its arbiters, the tables stay locked until enough of them return, or the holder's aggregator is restarted or removed.
