# Deciding and reporting transactions after FORCE

**Problem.** Two-phase commit infers outcomes: a missing outcome means an abort, and all prepare records mean a commit.
`FORCE` removes records, which makes both inferences wrong. Independent tests showed a
[split commit](../bugs/fixed/recovery/force-old-disk-splits-commit.md) and a
[revived one](../bugs/fixed/recovery/force-revives-withdrawn-commit.md). Nothing named the transactions that remained in part:
in two fault scenarios, release 0.3.0 left 6,428 and 580 of them without a warning.

## Who decides, and what is fenced

| Option | Verdict |
|---|---|
| Each anchor searches the logs | It needs one pass over every log for each anchor, and leaves cannot store a report |
| The map fences all transactions that involve a forced partition | If a third pair is down, the fence cannot end, and it would also stop the repair's own transactions |
| The master freezes branches by transaction id, in the participants' logs | Chosen. It survives failovers, and only the undecided rows wait for a pair that is down |

Committing only on a commit record would be simpler. But a transaction is acknowledged before any such record exists, so that
rule loses acknowledged transactions of which every prepare record survives. `WITHOUT_PREPARED_RULE` in
`models/forced_recovery.pml` shows it. Therefore a withdrawal must survive the pair that logged it.

## Where a withdrawal is stored

| Option | Verdict |
|---|---|
| The cluster map | Without a master, error 1213 would become 1180 |
| The witnesses' log position | It shows only that something was lost, so every transaction in flight would be in doubt |
| A quorum of witnesses | A lost pair can include two of the three |
| The coordinator's own disk, and the witnesses that answer within 200 ms | Chosen. The node that answers the client is always available, and is outside every pair |

The running coordinator's node can state that a withdrawal does not exist. After such a statement it refuses that
withdrawal, and the client gets 1180; the model fails without this seal. If that node has restarted and no node has a
withdrawal, the transaction commits and is reported as in doubt. At first the file also spoke for earlier boots, which a
[stale image made wrong](../bugs/fixed/recovery/force-revives-refused-write-after-stale-images.md).

A withdrawal was not the only way to revive a commit. The image of a crashed leaf can hold records that its successor has
refused. The map knew where the successor's log began, but forgot that when the leaf caught up. It now keeps the last eight
such positions of each copy.

## A gap in the logs

A branch that stays prepared would block the repair of its table until an operator ends it. Committing it would overwrite
values that no log holds. Rolling it back loses nothing if its rows are stored first, so the master does that.

## The report

A pair that served alone for minutes cuts millions of transactions, which do not fit in the cluster map. So the map has only
tables and intervals, and an ordinary table has the rows. Each row is stored in the partition of its branch, because another
partition may be down. No survivor knows which tables had writes in only the lost partitions, so every sharded table is named.

For moves without key change records, a time of the last such move would be more exact than a flag. But it needs either a hot
key in every such transaction or a new catalog version every hour.

I first recognized two forced pairs by their present leaves. `REMOVE LEAF` makes the two survivors partners, so the test with
real processes failed. A schema job now records each stale partition's primary.

## Evidence

The model is safe, and fails without each of nine safeguards. The simulator tests fail without the freeze at the start, the
freeze of survivors, the withheld answers, or the stored withdrawal. In one run of the two fault scenarios, the report listed
exactly the 3,541 and the 541 transactions that remained in part.
