# Typed log records and close records

## Problem

A log record was a batch of blind writes. A commit showed only as a put of the key `\0o...`, an abort as a deletion of
`\0p...`, and increments, staged commits and loads each had another encoding. Range deletions had no timestamp. Backups and
the repair after `FORCE` had each built their own change capture. Timestamp snapshots, materialized views, an archive and a
change stream would all need the same facts: who committed what, when, and up to which timestamp the log is complete.

## The record

| Option | Verdict |
|---|---|
| Infer the type from the metadata keys | No format change, but table versions, operands of one-phase commits and timestamps of deletions are not there to infer |
| A typed union, from which each copy derives the mutations | The fewest bytes. But replicas, witnesses, catch-up and recovery would all interpret transactions, and old logs would need a second apply path |
| **A header in front of the unchanged batch** | Chosen. The row store skips it with one comparison, and logs of format 1 need no migration |

The header repeats the transaction id and timestamp of the outcome entry. By calculation it adds about 42 bytes to a
one-row commit. Before-images have a field, which stays empty until a reader needs them, since they can double the log.

`kCommitPrepared` already repeated its rows, so a reader needs no prepare record and can start wherever the ceiling is low
enough. For a staged commit the decoder therefore collects the *applied* parts, which carry the commit timestamp, and not
the staged ones, which can precede that position.

## Close records

| Option for idle partitions | Records/s with 3,200 partitions | Syncs/s on 200 leaf threads |
|---|---|---|
| Every 100 ms | 32,000 | 2,000 to 4,000 |
| **100 ms after a change, else every 5 s** | 640 | 40 to 80 |
| Never | 0 | 0 |

These figures are calculated. The first would make every idle test cluster write 8 MB/s, for a latency that no reader needs
yet; a change stream can set `idle_close_period`. With the last, recovery would have to scan all logs from the oldest write of
any idle partition. A close record raises the ceiling to exactly its timestamp: no read follows it, so a lead would only
delay failovers of idle partitions.

In one run of 20 s, an idle cluster of 3 aggregators and 40 leaves used 302 ms of CPU time a second and wrote 2.1 MiB/s, against
287 ms and 1.5 MiB/s for 0.3.0. That includes the other changes of the release.

The engine asserts that no change is appended at or below the closed timestamp, so every simulated run checks the promise.

## Timestamps

A clock that does not count from 1970 needs a generation above the time. Putting it above today's 51 bits leaves about a
thousand generations, and a separate field doubles every comparison. With 47 bits of microseconds, today's timestamps are
simply in generation 12, a generation lasts 4.5 years, and 65,000 remain. No stored timestamp changes. A test in generation
65,000 found, under the undefined-behaviour sanitizer, that a difference of timestamps overflowed `Duration`. The repair after
`FORCE` still reads the timestamps of moved rows as wall times; a clock with another origin must convert them.

The ceiling makes each partition's timestamps increase across a restart of all nodes. Between partitions there is a window:
if all wall clocks were set back, a leaf thread that was idle restarts up to 5 s below a busy one. Jumping ahead by 5 s at each
start would close the window, but would break the real-time order after every ordinary restart. A bound in the cluster map
would put the master on the write path. No snapshot can observe the window, because each is above the ceilings of the
partitions that it reads, so it stays.

## A wrong guess

One simulated restart test failed after the change, and the first guess was that a close record had reused a log position. A
trace showed otherwise: the test's disk image now lacked a *committed* close record, and the partition correctly stopped as
diverged. Since close records, a disk image of an idle leaf is stale within 5 s.
