# What compactions write

## Problem

A load of the marketplace wrote 12 to 15 bytes of tables for each stored byte, and compactions took almost half of the leaf's CPU time. Keys ascend in each index of each
partition, so a leaf thread has about 50 points at which its key space grows. A merge rewrote all tables of its output level between its lowest and its highest key, which is all of them.

The least is about 3: the flush, the merge of level 0, and one write to the last level.

## Options

| Option | Verdict |
|---|---|
| Cut files at the boundaries of indexes, and skip the files that no input overlaps | Not built. Concurrent clients ascend only roughly, so each merge would still rewrite the last file of each index |
| Copy unchanged segments to the new table without decoding them | Not built. It saves CPU time, and no writes |
| Keep unchanged segments in their old tables, as slices (chosen) | The manifest already has slices, and the bounds of segments are in memory, so it needs no I/O and no new format |

## Measurements

A program wrote the marketplace's key pattern into one tree on a disk in memory: 8 partitions, 6 indexes, and batches out of order by up to 8. One index wraps around, and so does not ascend.
These are single runs. The least size of a kept part is given as a fraction of the output's table size.

| Memtable, stored | Variant | Written for each stored byte | Files |
|---|---|---|---|
| 16 MiB, 680 MB | Before | 10.8 | 35 |
| | Keep parts of 1/8 | 7.4 | 99 |
| | **Keep parts of 1/32** | **5.4** | 603 |
| | Also move such parts of the upper input without writing them | 5.5 | 579 |
| | Also tolerate an eighth of dead space in a table | 5.5 | 537 |
| | 1/32, and no index wraps around | 5.2 | 612 |
| 8 MiB, 350 MB | 1/32 | 5.9 | 528 |
| | Also take adjacent small slices down together, up to one or two tables | 6.9; 7.5 | 385; 358 |

Taking slices down together was meant to save the repeated merges of small pieces. It probably failed because it overrides the choice of the slice that overlaps least.

Real leaves gain less. These are single loads of 88 million marketplace rows into a pair with four threads and 512 MiB on each leaf, which gives memtables of about 5 MiB. The machine was
overloaded, so the durations say nothing. The log, 9.6 GB, is subtracted.

| | Tables written for 2.1 GB stored | Ratio | CPU of compactions | Table files |
|---|---|---|---|---|
| Release 0.4.1 | 29.6 GB | 14.1 | 220 s | About 190 |
| With kept segments | 20.5 GB | 9.7 | 178 s | 1,870 |

The files are the price. Their number does not grow with the data until the last level has 4 GiB, and merges of random writes join them again. A leaf with the full memtables of 64 MiB
was not measured.

The target of 4 is missed. What remains is the index on `created_at`, which wraps around eight times in that load, and the growth of pieces up to the least size: each index gets only tens of kilobytes from one flush, less than a segment, and its last part is
rewritten until it is large enough to keep. A smaller limit costs files and descriptors, so it stays at 1/512 of the level, and at 8 MiB for the largest ones.

## Flushes for range deletions

Each range deletion caused a flush within a second, so that `DROP TABLE` frees space without later writes. A one-row temporary table each second thereby multiplied a leaf's writes by six.
A flush now needs deletions that cover 64 KiB of tables, or 4,096 of them, which bounds their memory. In 30 s of updates, the leaf then wrote 16.8 MB with and without the temporary tables.

## A short read after a large DELETE (open)

After the deletion of 4.8 million rows, `ORDER BY created_at LIMIT 10` took 1.1 to 4.0 s on a busy machine, until compactions had removed the deletions some 10 s later. The scan passes each
deletion and the row below it, in many runs of level 0. Compactions had 37% of the leaf's samples and scans 23%, and the leaf threads were still applying the commit. Nothing was
changed. A fix must skip deleted stretches without reading them, for example by turning a dense run of deletions into a range deletion at its flush.
