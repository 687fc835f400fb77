# Warming the caches of replicas

## Problem

A replica gets no reads, and its row cache is write-through, so it holds none of the partition's hot rows. After a
failover or a failback, every read of that partition misses at first. A leaf that starts cold under 50,000 statements/s
had a read p99 of 200 to 550 ms for two or three seconds.

## Options

| Option | Verdict |
|---|---|
| The primary sends hot keys, and the replica reads them | Cannot be wrong, but costs the replica the very misses that it should save: about 10 µs each, or a disk read. Not built |
| Aggregators mirror a sample of the reads | The same, and it adds to the hot path. Not built |
| The primary sends the cached rows themselves | Chosen. Neither leaf reads a file |

## Design

The cache already has a use count for each entry. A step walks 64 KiB of its pages and sends the rows and ranges that had
hits, with the position of the last committed record. The replica has stored that record, since the commit waited for it,
and knows of no later commit, since the link is ordered. So it applies its log up to there and is in the same state. If it is
not, it drops the step. The simulator's row store *writes* imported rows, so that an import into another state shows as a
difference between the copies.

- A new replica gets one pass at once, at a step every 2 ms, and a planned move waits for its end. A graceful stop does
  not wait, nor does a move to a copy that has served since its start.
- Later passes advance by two bytes for each byte that reads add to the primary's cache. An idle leaf, or one whose data
  is all cached, sends nothing. They take only entries with two hits, because they displace the rows of the partner's
  own primaries.
- `CHECK REPLICAS` and snapshots now read past the cache. Otherwise they would compare the primary's rows with themselves.

## Measurements

With 44 million rows at 50,000 statements/s and all files in the operating system's cache, three alternating runs each. The runs
without warming also lacked a small change of the snapshot pacer.

| Read p99 | Without | With |
|---|---|---|
| Median second of the first 5 s after a kill | 5.0-5.4 ms | 5.1-5.4 ms |
| Worst second of the failback and the 10 s after it | 12, 13, 30 ms | 9, 10, 13 ms |

The failover gains nothing, and the failback little. So the cold start above probably had other causes too, such as new connections
and [cache fills of scans](copy-rate.md). A miss costs only some CPU here. The case that should gain, files on the disk, was not measured.

The operating system's cache is not warmed. It holds what the replica has flushed and compacted.
