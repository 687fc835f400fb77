# Audit: no input reaches an abort

## Problem

Three aborts were found one at a time: a fiber's `mmap`, and two senders of oversized frames. The ways in which a node
can end had never been listed.

## Method

- Searched `src/` for `TL_CHECK`, `Terminate()`, calls that throw (`at()`, `value()`, `std::sto*`, JSON `dump()`), starts
  of fibers and senders of frames. Traced those whose condition has a size or a count back to the client.
- Repeated each of 81 recursive or list-shaped forms of SQL and regular expressions 30, 60, 190, 1,000 and 100,000
  times, under a memory watchdog and beside a client that measured stalls.
- Called the functions whose work or memory is not linear with their worst arguments.
- Sent 3,000 malformed preambles and hellos to node ports, and about 70,000 random statements and 7,000 mutated
  connections to an aggregator. Ran nodes without descriptors, and with `epoll_ctl` failing.
- Ran five loads with kills, pauses, cuts, refills, moves, backups and schema changes on a ThreadSanitizer build of
  f3e43be, for seven minutes in all.

## Result

| Way to end a node | Reachable? | Now |
|---|---|---|
| `mmap` of a stack | Yes: commands, prepares, pins, uploads, fences, resolutions, parallel tasks | [One limit per process](../bugs/fixed/limits/fiber-limit.md). Large commits and schema jobs start one fiber each outside it |
| A frame over 256 MiB | No sender found. Calls, outputs and snapshots go in parts; records and conflicts are bounded by a branch (128 MiB), maps by the catalog (16 MiB). Error messages had no bound | Such a frame fails its link. A message has at most 8 KiB |
| `epoll_ctl` | Yes, at `fs.epoll.max_user_watches` | [The connection closes](../bugs/fixed/limits/epoll-limit.md) |
| `std::stod` | Not at first; then a change made it so | [Fixed](../bugs/fixed/sql/extreme-double-to-text.md) |
| `open` | Not by clients: sockets leave an eighth of the descriptors, up to 1,024 | A leaf whose limit was lowered exited with the cause, and its partner took over. [Time zones](../bugs/fixed/sql/time-zone-read-failure.md) recover |
| `io_uring_submit` | `EAGAIN` is retried, and prefetches are bounded by the ring | Unchanged |
| Stack overflow | No form overflowed | [Deep stacks are freed](../bugs/fixed/limits/connection-memory.md) |
| Key size of a cached page; empty lock range; collation id | Their callers test first | Unchanged |
| 2^24 requests of one aggregator thread | Needs 30,000 fan-outs to over 550 leaf threads, and several GiB | Unchanged |
| The kernel's memory limit | Yes: [functions](../bugs/fixed/limits/function-memory.md), [session state](../bugs/fixed/limits/session-state-memory.md), [connections](../bugs/fixed/limits/connection-memory.md), [programs](../bugs/fixed/limits/program-repeats-members.md), [the catalog](../bugs/fixed/limits/catalog-memory.md) | A catalog that is too large is reported |

The other assertions state invariants of locks, branches, logs and page trees, and were not traced one by one; the
simulator tests them. Of about 700,000 random frames after a valid hello, one ended a node: a well-formed resolution
message, after which the timestamp 2^64 - 1 failed an assertion of a leaf. A leaf now closes the link if a clock, read
or commit timestamp exceeds 2^63 - 1 (`FailureTest.LeafRejectsAnOutOfRangeCommitTimestamp`).

ThreadSanitizer reported one race, twice: a read of a set of strings by threads that RocksDB starts while it opens a
database. That code is not instrumented, so it is probably the unseen guard of a static variable. There was none in
Twinleaf's code. The later changes of the thread pool have not run under it.

## Malformed messages of other nodes

Random frames rarely pass a decoder, and almost never name a live session, snapshot or transaction. So
`twinleaf-simulate --sql --corrupt-messages` changes real messages instead: it truncates a payload or changes one field, and
gives the frame a valid checksum. Each seed selects a quarter of the services, and changes rare kinds of messages about as often
as frequent ones. The first 300 seeds ended a node 86 times, against once in 700,000 random frames.

| Malformed part | Effect | Now |
|---|---|---|
| The batch or epoch of a replicated record | The replica logged it and exited | The replica closes the session before it logs the record |
| A partition of a map delta | An assertion of the primary | `ValidateMap()` rejects the delta, and the node fetches the whole map |
| A table, view or database in a catalog change or delta | Aggregators exited | The master refuses the change, and an aggregator ignores the delta |
| The timestamp of a commit, of a snapshot's seal or of a reply | Assertions | The link is closed |
| A repeated request id | Use of a freed connection | The earlier request is cancelled |
| The size of a split result chunk | An exception from `reserve()` | The statement fails |
| The id of a restored table | A null pointer | The restore fails |
| A witness's list of its records | A division by zero | The replay waits |
| The timestamp or part count in a replicated prepare | An assertion or an unbounded allocation at the promotion | The partition does not start, as with other unreadable prepares |

After these checks, 2,500 new seeds ended no node except for the causes below. At first, one seed crashed in only one process of
eight: Protobuf orders the entries of a map by address, so the same offset hit different fields. The runs now serialize maps in
key order. They have not been made under the sanitizers.

Turning assertions into link failures was rejected: a handler has often changed state by then, and the assertions also find real
bugs. The checks are at the boundary, before any change.

**What remains** is a well-formed message with false contents, which no receiver can recognize: other bytes in a row, in a bulk
load's block, in an account or in a database's name, or a map of another history. Such a message can damage data. A node that later finds the damage
or the second history exits with an error, as it does for a damaged disk. Twinleaf does not tolerate Byzantine nodes; the
cluster's secret keeps other senders out.

New messages of release 0.5.0 shifted the seeds, and one then turned a deletion in a replicated record into an ingestion without a load. The replica exited, as it does for every record that
it cannot apply, but with a message of its own that named no record. The test knows the deliberate exits by their text, and so failed. That case now has the error of the other malformed records.
