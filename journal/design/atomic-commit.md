# Atomic commit and exactly-once writes

## Problem

A checkout touches two or three partitions, and a write to a reference table touches all 3,200. The
commit must take one replication round, keep no state on the aggregator, and end as OK or as truly
not applied when a leaf dies. At 40 x 200 links a message costs more than the SQL work, so the
number of messages matters as much as the number of rounds.

## Options

| Question | Option | Verdict |
|---|---|---|
| Rounds | Two-phase commit with a logged decision | Built and reverted: it holds locks for two syncs instead of one. See below |
| | Committed once all prepares are durable | Chosen |
| Participant list | In every prepare record | 3,200 lists of 3,200 entries for one reference row, and as many queries after a crash |
| | At one anchor; the others name it | Chosen: linear in both. The price is that a lost anchor blocks resolution, as any lost participant can |
| "Not prepared" | A logged refusal | Not needed. A prepare needs the open branch, which a query ends and which no failover keeps. A late autocommit write is refused by a timestamp per coordinator in memory, and by its epoch after a failover |
| Deleting outcomes | A watermark per coordinator | One lock wait of 50 s, or one dead pair, would stop all deletion behind it |
| | Reusable slots | The anchor would have to know each participant's slot, and a slot per concurrent commit stays forever in every partition |
| | The coordinator names each finished transaction | Chosen. The names travel with its next request, and the deletions with the partition's next record |

An autocommit write is two messages, and a test pins that. A participant of a larger transaction
costs three more: prepare, vote and decision. Its acknowledgement and the release of its outcome are
deferred for up to 300 ms and usually ride along.

An aggregator that was paused must not take a deleted outcome for an abort. Comparing elapsed time
with the retention would trust its clock through the pause. Instead a partition logs the timestamp up
to which it has deleted, and a query about an older request gets "unknown".

## One round or two

The commit "Log a commit decision before answering the client" adds the second phase: after the votes,
the anchor logs the decision on both copies, and only then do the client and the other participants
hear of it. It leaves recovery as it is, which does not affect the timing. One aggregator and one pair on
8 cores; three alternating 2 s runs, on a machine whose other cores and disk were in use; statements/s.

| Workload | One round | Two rounds |
|---|---|---|
| `oltp_write_only`, 8 connections | 15,581; 17,396; 16,003 | 11,141; 11,722; 9,375 |
| 64 connections | 89,912; 87,836; 49,382 | 54,092; 61,352; 26,479 |
| 256 connections | 71,776; 74,887; 25,930 | 58,963; 56,306; 21,224 |
| Checkouts of one item, with exclusive locks | 2,185; 2,138; 2,202 | 1,520; 1,795; 1,732 |

Two rounds lose 16% to 46% in every pair of runs, and have no use that would justify a switch.

## An INSERT that prepares by itself

An autocommit `INSERT` knows its participants before its only call, so each can prepare as soon as it has
buffered its rows. That is three messages per leaf thread instead of five, and one round trip less.

- It never waits for a lock, because its other branches may be prepared already, where they block readers
  and are invisible to deadlock probes. On a conflict it is rolled back and runs in two rounds.
- "A prepare needs the open branch" no longer fences it. The refusal in memory covers the present primary.
  It does not cover a call that was routed to the *next* primary while the anchor, with an older map, asked
  the present one. So a negative answer to a leaf first logs a ceiling above the transaction's start, and a
  primary refuses such calls below the ceiling that it inherited. Both interleavings are scripted tests;
  `models/commit.pml` treats a call on its way as an open branch.

With 10 rows and 32 connections the gain was within the noise: 6,913, 8,870 and 6,886 statements/s against
6,942, 6,982 and 7,448 in the set-up above. We had expected 15% to 20%. The leaves bound that workload: its
rows fall into about nine partitions, each with a prepare record and an outcome on two copies. One prepare
per leaf thread was not built, because partitions move and fail over one by one. The change is kept for the
round trip, which matters on a real network; that was not measured.

## A pair that is lost during a commit

"Committed once all prepares are durable" means that nobody may abort while one vote is unknown. With a
pair lost at that moment, 0.2.0 answered "outcome unknown" after 20 s, and the transaction's rows on healthy
pairs stayed locked until the pair returned.

| Option | Verdict |
|---|---|
| Log the decision on the voters, or on a third pair | A second round for every commit; two rounds lost 16% to 46% above |
| The survivors abort after a timeout | The coordinator may have answered OK |
| The coordinator aborts, since it knows that it has not answered | The anchor may have committed by itself, and then been lost |
| A survivor withdraws its vote, unless it has logged that the anchor counted it | Chosen. A commit without a failure is unchanged |

The plan was to log the count whenever a participant answers the anchor. But an anchor starts asking after
1 s, so a surviving anchor would fix all surviving votes before the coordinator gave up. It now polls first,
and counts only once everybody has answered "prepared" (`WITHOUT_POLL` in the model). The plan also kept each
withdrawal until all participants had logged it. The model shows that to be unnecessary: a missing branch
already means "aborted".

A withdrawal frees nothing until its record is committed; otherwise a failover restores the vote after
readers have seen the abort. The coordinator waits 2 s before it asks, so an ordinary failover still ends with
OK, and readers, which wait 5 s, get no error. It goes on after its client has been told "unknown", and repeats
decisions without a limit, so that the first of two lost pairs to return is freed too.

On real processes, `COMMIT` now returns error 1213 after 2.1 s, and the other pair's row is free. Rows stay
locked only if the coordinator fails too, or if the pair is lost between the anchor's poll and its decision.

## What went wrong

- The first sweep let a participant delete its outcome once the anchor had logged the commit. The
  first Spin model passed, because one guard in it read the anchor's true state, which a stale query
  cannot. Without that guard: the anchor starts a query, commits, a second participant deletes its
  outcome and answers "absent", and the anchor aborts a third. Now the others delete only after the
  anchor has. `WITHOUT_RETENTION` in the model is the old rule.
- The first write to a pair that had long been dead waited 20 s and got "outcome unknown", although
  the connection had never opened. A write now waits for one answer on a new link.
- Random faults found a lock that was never freed: a link failed while the transaction had no branch
  on it, the transaction used it afterwards, and the rollback skipped it as already reset.
- A transaction of 2 million rows was prepared and committed in one turn of the loop, and the leaf was
  declared failed. Large branches now take turns of 2 MiB, and a branch is limited to 131,072 keys,
  because its record is applied in one step. Afterwards, with 1.98 million rows inserted, rolled back
  and updated on an overloaded machine, a concurrent point read waited at most 0.52 s and got no error.

## Hot rows

One aggregator with 4 threads and one pair with 2 threads each, on an idle 32-core EPYC; three runs of
4 s with `twinleaf-bench marketplace run --mix`.

| Workload | Connections | Per second | p99 |
|---|---|---|---|
| Autocommit decrements of one row | 64 | 43,700 to 51,900 | 2.1 to 2.5 ms |
| | 256 | 66,200 to 88,500 | 4.8 to 6.3 ms |
| Checkouts of one item | 64 | 625 to 768 | 105 to 128 ms |

Autocommit writes free their lock when the record is appended; the next one reads the pending row, and
its reply waits for that record. A checkout cannot do that. It holds the item's lock through three more
statements (0.2 to 0.3 ms each) and the commit. Freeing the lock at the prepare gains nothing while the
successor's reply must wait for the outcome, and answering earlier would reveal a value that can still
be rolled back. That reasoning missed that many replies do not depend on the outcome: see
[lock scheduling](lock-scheduling.md) and [concurrent increments](concurrent-increments.md), which
replace these checkout figures.
