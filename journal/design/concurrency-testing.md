# Comparing concurrent transactions with MySQL

## Problem

The differential tests used one client. An outside check of 0.2.0 then found wrong answers that need only
two: phantoms under `FOR UPDATE`, and own writes that appeared twice through an index.

## Options

| Oracle | Verdict |
|---|---|
| Run one interleaving on both servers and compare | Rejected on paper. Which statement blocks, and which transaction a deadlock ends, depend on each server's plans and lock granularity, so correct runs differ |
| Enumerate MySQL's outcomes over all interleavings | Rejected on paper: too many beyond a handful of statements |
| **Check each history against InnoDB's rules, with MySQL as the evaluator** | Chosen |

InnoDB holds row and gap locks until the end, so a transaction's writes and locking reads have the results
of a serial run in commit order. The checker replays them on MySQL in that order, and tries each order
that real time allows. A plain read must equal its query on a state that was current when its snapshot
began, with the transaction's own rows on top. MySQL evaluates that too, on common table expressions that
hide the tables. So the checker has no SQL semantics of its own, and timing cannot cause a false report.

Twinleaf takes range locks at every isolation level, so all its levels are held to these rules.

## Checking the checker

It also runs with MySQL as the server under test. That corrected two wrong guesses, which the generator
now avoids and `tests/cluster/transactions/test_repeatable_read.py` covers:

- A rollback to a savepoint that precedes the transaction's first statement drops MySQL's snapshot and
  locks (3 of 300 histories). Twinleaf kept both, so a retry loop on such a savepoint read the same stale
  rows forever. It now releases them too.
- An `UPDATE` that assigns a row's present value can make that row visible in MySQL's snapshot, although
  it reports no change (1 of 3,000). The cause is that the reference runs with `--skip-log-bin`. With
  MySQL's default, the row stays as the snapshot has it, and so it does in Twinleaf.

| Server | Histories | Violations |
|---|---|---|
| MySQL 8.4, REPEATABLE READ and SERIALIZABLE | 6,000 | 0 |
| Twinleaf 0.2.0, READ COMMITTED and REPEATABLE READ | 1,000 | 64 |
| With range locks and [index patches](own-writes.md), all four levels | 4,000 | 0 |

A seed fixes the statements and the choice of clients, but a statement that takes over 20 ms counts as
blocked, so a loaded machine runs other interleavings. A report therefore prints the whole history.
