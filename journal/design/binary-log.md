# The binary log, and replication from MySQL

## Problem

Release 0.3.0 had no feed for a queue or a search index, no way in without downtime and no way back. The tools for all three speak
MySQL's binary log protocol, which has one total order, byte offsets, old row values and schema changes as SQL. The partitions' logs had
none of these. Only the chosen designs were built, so the verdicts on the others are reasoning, not measurements.

## Where the events live

| Option | Verdict |
|---|---|
| One node writes files | A second replicated store, with its own failover and a second copy of every write |
| A position for each partition | No existing client understands it |
| **Each reader computes the events, from a stored index of file starts** | Chosen. Each client costs a read of the logs, and the encoder becomes a stored format |

## Before-images

Capturing them in the write programs would put them into the prepared state, and turning the log on would have to wait for open
transactions. Reading them when the commit record is appended needs neither. Two first ideas were wrong:

- A small `DELETE` of large rows would have made one record larger than any message. The old sizes now count towards staging.
- A new primary repeats the parts of a staged commit, and then reads values that are already new. The decoder keeps the first image.

## Schema changes

A pending state in the catalog would have needed a second change of the map for each step, and recovery code in the master. Logging the
attempt first needs neither, because the catalog's compare-and-set decides it. Statements are generated from the two definitions: the
user's text has sharding clauses, depends on its session, and does not say which step of a job makes it visible.

## Idle partitions

Closing every partition every 100 ms writes at least 40 KB/s on each leaf thread, by calculation, and so would consume the default
retention of an idle cluster in seven hours. Readers instead ask for a close record only while they hold a change.

## Moved partitions

A new primary that was built from a snapshot lacks the last seconds of the log, and the old copy's records were void. Reading those is
unsafe without the address of each discard, because a later copy's records would make a stale tail look committed. The manifest has only the
last address, so the others stay in memory, and a restart ends that access.

## Replication from MySQL

Parallel workers by key would expose partial transactions, and need one position for each worker. A channel instead reduces a batch of
transactions to one deletion and one insertion for each key, in one transaction whose statements run on all partitions at once. MySQL does
not log the rows of cascades, so changes that trigger one are applied singly, with foreign key checks. Strict mode first refused a source's
invalid `ENUM` value; such rows are now applied singly too. In one run on a busy machine, a channel applied a backlog of
ten-row updates at 64,000 rows/s, and the cutover of a table with 200,000 rows took 0.27 s, including the checksums.

`CHECKSUM TABLE` first differed for NULL. MySQL sums its record buffer, which then holds the column's default, and `null` for JSON.

## Results

The first version met the targets, so nothing was tuned. In three runs on an idle machine, one stream carried 491,000 to 570,000 rows/s,
the p99 lag was 0.14 to 0.15 s, and a suspended leaf paused the stream for 0.6 s. With the log on, the marketplace lost 8.7, 2.2 and 4.0%.
That includes both the before-images and the indexer, which were not measured separately.
