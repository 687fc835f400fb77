# Refills, dropped data and queues in RocksDB

Four faults had one cause: the store left all clean-up to RocksDB's compactions, which start only when
later writes fill a level. All figures are single runs on a shared, loaded 32-core machine.

## A refilled leaf refused writes for 3 to 27 s

Every loader first deleted its partition's range, also in an empty store. An ingested file must lie
above what it overlaps, so all files of a copy went to level 0, where more than 36 files meant a stall.

| Option | Result |
|---|---|
| Subtract the ingested files from the count, as bulk loads did | Not built. The estimate stays too high until level 0 is empty, and the whole copy is still rewritten once |
| Delay `in_sync` until compaction has finished | Not built. The pair would have one copy for longer |
| No deletion without an earlier copy; compact an earlier copy away before the ingestion; measure level 0 by how many files overlap (chosen) | 4.9 GB in two partitions: no error and a longest gap of 0.09 s at the failback, and 0.19 s when the partner was killed just then |

## Dropped tables kept their space

`SpaceReclaimer` waits for older snapshots, deletes the files of the last level whose key range has no row,
and compacts the rest of the range. A dropped table of 1 GB was gone at the first sample, after 20 s, and
one of 2 GiB after 1.8 s.

`DeleteFilesInRange` looked like the tool, but it takes whatever files lie in the range when it runs. A
partition that moves away and back can have new files there by then. Files are therefore chosen by name,
before a check that their range has no row. That check needs no record of the deletion, so a restart, and
the first start on a directory of 0.2.0, simply run it on all files.

The first version assumed that a deletion marker in the last level hides nothing outside its own file. But
RocksDB 7.8 can end a file between two versions of one key, if a snapshot keeps both. After a mass `DELETE`
and a restart, deleting that file brought the row back: a test that deleted 1,000 rows found row 832 again. A file that
shares its last key with the next one is now left to the compaction.

It also assumed that `DeleteFile` is safe beside compactions, because it skips a file that one has picked. But
it does not reserve the file while it writes the manifest, and the flush before it starts a compaction just
then. That compaction fails with "Cannot delete table file", and the leaf stops with a damaged store: 3 of 16
runs that truncated a table of 10 MB under a memory limit of 128 MiB. Files are now deleted while background
work is paused, for 250 ms at a time, and under a lock that excludes manual compactions.

## A queue table fell from 2,900 to 136 polls/s after a restart

Each poll passed three million deletion markers, on the shard's loop, and the few rows behind them were
too few to be cached. Now a read on the loop gives up after 4,096 markers, the empty range is cached, and a
file with a long run of deletions is compacted at once. Polls ran at 1,786/s before the failover and at
1,979/s after the failback.

## The abort in `RegisterCompaction`

RocksDB 7.8.3 moves a level-0 file down without checking running compactions. Any `compression_per_level`
disables that path. With delayed wake-ups of the compaction threads, which had given 8 aborts in 300
rounds of removing and adding a pair, two runs of 222 and 177 rounds had none.

A bulk load of 10 million rows ran at 1.91M rows/s (1.53-1.99) with the option and at 1.93M (1.76-2.08)
without, in five alternating runs on an idle 8-core machine.

## `DB::DeleteFile` needed three corrections

Its header advises against it, and reading only that function was not enough. Beside the deletion marker above, it does not
reserve its file against a compaction, which destroyed a store in 3 of 16 runs with a `TRUNCATE`, and it does not record a
failed write of the manifest. Files are now deleted while background work is paused, and never after an error. The pause
first waits for running compactions, so under heavy writes it can deepen level 0. Compacting the whole range instead would
need none of this, but reads every dropped row; that was not measured.
