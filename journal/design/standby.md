# The standby cluster

**Problem.** After the loss of a region, the only way back was a new cluster and a `RESTORE` of each database, which takes as long as
the data is large. The goal was under 5 s of lost writes and 30 s until service, with 80 ms between the regions.

## Options and choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How the log is applied | Keys and values, in the standby's own transactions | Appending the source's records to the standby's log mixes two sequences of epochs and LSNs, and leaves changes above the cut that a promotion must undo. Applying rows through SQL repeats all index work and every schema job |
| The catalog of a cut | The master pairs a snapshot's timestamp with an unchanged catalog version | The logged schema changes lack accounts, variables, counters and the progress of jobs. And the log does not show whether the last attempt took effect: applying it could drop a table that the source has kept, and waiting could last for ever |
| What the clusters share | Only the archive | A direct stream would save about a second of lag. It needs a network path, a second protocol and its own retention |
| Who chooses the cut | The standby's master, in rounds | If each leaf reads the inventory, the requests grow with the square of the cluster's size. A leaf could also pass a gap that another cannot cross |
| A partition after a gap | Its rows are deleted in transactions, and a new base copy is loaded | One range deletion is faster, but a task that was given up could send it after its successor has loaded the rows |
| Accounts at the promotion | The standby keeps those that it has, as in a `RESTORE` | Replacing them would change the operator's own login in the middle of a disaster |
| Sequences | They continue from the cut | Skipping ahead avoids reusing the values of lost rows, but no distance is both safe and harmless for a small column type |

Only the chosen designs were built, so the rejections rest on these arguments and not on measurements.

The price of recovery points is that a source without a quorum of voters records none, although it still accepts writes. A standby
serves no reads, because its partitions are consistent only between two rounds.

## Numbers

On a busy machine with 10,000 statements a second, three losses of the source cost 0.84, 1.59 and 1.17 s of writes, and the standby served
after 0.33, 0.63 and 0.87 s. With the bucket 80 ms from the standby instead of the source, the lag rose from about 2 s to 5.7 s, because
a round makes its requests in several dependent steps. The loss stayed at 1.0 s, and the promotion took 1.7 s.

## What failed

- At first only the master recorded points. With manual elections, the standby would have stopped for as long as the operator waits.
- A row of 60 MB stopped a standby whose leaves had the source's memory limit. A leaf admits a call with four times its size, and the
  job thread that sends it is on the same leaf. Large rows now travel in parts.
- The first test of counters also passed with the logged rows in place of the operands, because one promotion rarely falls between two
  increments that were logged out of order. It now promotes at every point of a run with uneven latencies. The test of interrupted
  passes had no increments at all, because an autocommit `UPDATE` is logged as a row.

No test fails without the second look at the catalog in a recovery point: the simulated schema changes never overtake a snapshot.

## Independent check

While a partition of the source is unavailable, the standby stops for all partitions, and a promotion loses the other writes of that time.
A model-run review that had not written this page found that this follows from promoting the state of one moment. The unavailable partition
can have commits that the archive lacks, and later writes of other partitions can depend on them. Those later writes are in the archive,
so a promotion that reports cut transactions, as `FORCE` does, could keep them. That would be a new feature.
`StandbyTest.FollowsTheOtherPairsWhileAPairOfTheSourceIsDown` shows the loss as an expected failure.
