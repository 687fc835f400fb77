# Large commits

## Problem
An `UPDATE` of 50,000 rows of 4 KB, 100 MB in each of two partitions, stalled both leaves for 2 to 6 s.
Two writers of 60 MiB rows caused repeated failovers. A branch was one log record. On its way the loop
copied it about eight times for the prepare and again for the commit, and a checkpoint copied prepared
branches once more. While the record was sent and synced, no lease renewal or other commit could pass it.

## Options
| Option | Verdict |
|---|---|
| A lower limit on transactions | Breaks programs that work |
| Fewer copies, made on workers | The record still occupies the link and the log for its whole length: 0.1 s per 100 MB at 1 GB/s, twice. Not built |
| Fragments inside the pair protocol | The partition's later records would still wait, and applying stays one step. Not built |
| Parts as metadata entries | Metadata is in memory on both leaves, and each checkpoint rewrites all of it. Not built |
| Parts as ordinary rows | Chosen. Replication, catch-up and checkpoints need not know |

## Design
The batch is encoded on a worker and *staged* as rows of 1 MiB in a reserved key range. The prepare record
then only counts the parts. After the outcome, the rows are logged in records of 1 MiB, and a last record
deletes the parts. A shard has one part in flight, and pauses while the row store has a backlog, which would
otherwise grow until the leaf refuses all writes. A single participant commits by its prepare record.

Atomicity needs nothing new. Readers see the committed write set above the partly changed rows, as they
do for any commit whose record is in flight. Writers wait for the locks.

- **Deleting each part as it is applied is wrong.** After a failover the rows of the applied parts would
  be unlocked, while their index entries are still in later parts. All parts stay, and a new primary locks
  and applies everything again.
- **A snapshot copied every key of every pending write set**, so each uncached point read would have paid
  for 131,072 keys during the seconds of the apply. A staged set has a sorted index that all share.
- **One row can exceed a part.** Its value is appended to a metadata entry, and the last record moves it
  into the row. That step still copies the value twice.
- **The primary cannot see its replica's backlog.** That leaf then stalled for some 50 ms and refused ten
  point writes to the partitions that it leads. Reporting the backlog in acknowledgements would not cover a
  row of 30 MiB, which fills three write buffers at once. A partition instead accepts 256 KiB per stall.
- The first version left the batch in the prepare record as well, and took an autocommit branch whose
  buffer had been staged for one without writes. The random fault test, with parts of 24 bytes, reported the
  lost writes in all five seeds that staged. After the fix, 600 more seeds passed, 100 of them with staging.

The price is that the rows enter the row store twice, and that a single-partition commit is logged twice.
So staging starts at 8 MiB per shard and commit, above the batches of dumps and loads.

## Disk space
A decided commit cannot fail, so a large one [claims its space](../bugs/fixed/storage/large-commits-fill-disk.md) before its decision.

## Remaining steps that grow with a branch
Releasing its locks, undoing one of several statements, and reading it back after a failover are each one
step of the loop. The limit of 131,072 keys per partition bounds them.
