# Online schema changes

## Problem

Forty aggregators cache plans, and any of them can be paused or cut off with an old schema. An index
must stay correct all the same, no write may fail or pause for long, and a job must outlive the
master that started it.

## Options

| Option | Outcome |
|---|---|
| Fence first, then publish the new definition in one version | Rejected on paper. Between the fence and the publication nobody can use the table, and that interval includes the longest open transaction and any election |
| F1's states, with schema leases that expire | Rejected on paper. Each state costs a lease period, which makes a migration of fifty statements take minutes, and leases would have to be renewed without a master |
| F1's states, with a fence in every partition's log between them | Chosen. A step costs one catalog commit and one replicated write to each partition: `ADD COLUMN`, with two steps, takes 18 to 55 ms on 16 partitions |

A job stores its remaining steps as complete table definitions, computed when the statement is
planned. The master then needs no knowledge of SQL: publish, fence, run tasks, repeat. The price is
that a table belongs to one job at a time.

Every intermediate definition comes from one function: take one definition, and add what only the
other has as hidden parts. Adding, dropping and rolling back are that function with its arguments
swapped. `MODIFY` needed no mechanism of its own either:

- If the stored form stays, the new limit becomes a temporary `CHECK`. Publishing `NOT NULL` first and
  validating later would be simpler, but the planner may then drop an `IS NULL` test while NULLs exist.
- Otherwise the new column is a hidden generated column of the old one. After the switch their roles
  are reversed until the old version is fenced.

## Who computes a new column

Both the job and every concurrent writer compute the hidden columns. At first a writer used its own
session, so a `TIMESTAMP` conversion moved by the writer's time zone even in a row whose writer had
assigned only another column, and a writer without strict mode truncated values.

| Option | Outcome |
|---|---|
| Convert in UTC, and refuse other time zones | Rejected on paper. A default such as `(hour(created_at))` would have to be refused too |
| Store the statement's time zone and time in the intermediate definitions | Chosen. Writers and the job build one strict context from them |

Reading that code showed a second fault of the kind. Two versions write at once, so a writer with the
new definition could store 1.55, mirror it as 2 in the old `INT` column, and an old writer would convert
that back to 2.00 when it updated any column. Making a partition refuse the old version as soon as it
has seen the new one would abort open transactions. Instead, until the fence, a new value must survive
the round trip, or its transaction gets error 1213. A column that is widened in place has the old type's
limits as temporary checks for one more version, since an old plan assumes them.

## A new primary key

A new primary key or shard key moves every row. At first that was refused unless the table was empty.

| Option | Outcome |
|---|---|
| Convert the tag of a stored integer while it is decoded | Rejected on paper. It covers only a change of signedness, and costs every read a branch |
| A second table with double writes | Rejected on paper. Every writer, and the planner's test for single-partition writes, would need to know of it |
| The other definition's indexes, its rows included, as hidden *shadow* indexes | Chosen. A shadow is marked global, so writers already treat it as remote. The codec encodes and routes it as the other definition would. The five versions of an index build stay as they are, and at version 3 the roles are swapped |

A unique entry that is not public is deleted only if its value matches, because it may belong to
another row. A shadow's value is the whole row, so rows from before an `ADD COLUMN` would not match.
The job therefore rewrites all rows first, also when no column is converted.

Versions 2 and 3 lock a row's two entries in opposite orders, so two writers of one row can deadlock
in the moment between the publication and the fence. Closing the table for that moment would avoid it,
but makes all writers wait for the longest open transaction. [A table lock](table-locks.md) with a short
timeout later removed the deadlock.

Dropping a key column leaves the old definition without a key for new rows, so it works only on an empty
table. The job closes the
table with `CHECK (false)`, verifies that it is empty, and replaces it.

## Speed of the backfill

524,288 rows, 16 partitions on 4 leaves, four writers; `python3 -m bench.schema_changes`. The machine
was saturated by other work (load 38 to 51 on 32 cores), so only large differences mean anything.

| Concurrent batches, rows each | Local index | Global index | Rewrite | Slowest write | Runs |
|---|---|---|---|---|---|
| 1, 256 | 21.4 s | 25.5 s | 22.8 s | 50 ms | 1 |
| 4, 256 | 9.4 to 9.8 s | 13.5 to 13.6 s | 10.4 to 15.6 s | 74 ms | 3 |
| 8, 1,024 | 2.3 s | 4.6 s | 4.2 s | 41 ms | 1 |

The first guess, one batch for every 32 partitions, suits 100 pairs and leaves a small cluster waiting
on one commit after another. The last row changes both numbers at once; they were not separated.

## What went wrong

- **Batches deadlocked with clients.** A batch waited for a row while it held others, and the younger
  transaction, often the client's, got error 1213. A first test with one writer passed, because there
  the batch was always the younger one. With four writers it failed. A batch now waits only for its
  first row and ends at any later conflict.
- **That did not cover other partitions.** A batch that validates a foreign key holds child rows and
  waits for parents; a global index and a rewrite have the same shape. Validating in a snapshot would
  have fixed only the first, and pins every partition for each batch. A batch that never waits starves
  on a busy parent. Now a wait with a timeout below one second, which SQL cannot ask for, neither
  starts nor forwards deadlock probes. A batch waits 30 ms, and is then repeated with a quarter of the
  rows; each success doubles the size again.
- **The state test was too weak.** It writes through every published version between the actions of a
  job. With 6 writes an action it still passed when the delete-only state was removed. With 20,
  removing that state fails 10 of its cases, and removing it for a dropped unique index fails one.
- **Two writes escaped the hidden columns.** An insert computed them before it had generated its
  `AUTO_INCREMENT` value, which a converted key depends on. And an update of the key could move a row
  behind the rewrite, so that a computed default stayed NULL. The state test had neither write.
- **Views have no partition to fence.** An aggregator could run a replaced view until its map arrived.
  Changing a view now fences the tables under its old definition.
- **`CREATE VIEW` could read any table.** Readers of a view were not checked against its tables, and
  neither was its creator. The creator is now.
