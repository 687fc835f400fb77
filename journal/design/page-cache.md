# An ordered cache of pages above RocksDB

## Problem

The dashboard aggregate ran at 0.6 times PostgreSQL's rate, and over half of its time was RocksDB's
iterator. Reads without the shard key were 3 to 4 times slower than PostgreSQL's, because each of 32
partitions took a seek of 7 µs or more. The [range cache](row-store.md) helped neither: it served
only the shard's loop, and only intervals that had been read with the same start before.

## Options

| Option | Result |
|---|---|
| RocksDB with a point and a range cache | The "before" column below |
| A faster table format | Not built. The merging iterator, the sequence number checks and Debian's assertions would remain, and they are most of a step |
| A copy-on-write tree, written back at checkpoints | Not built. It would save the memtable's insert, 4 to 7% of a write's CPU in our profiles. But each cache miss takes a snapshot, after which each write copies a path; and one idle snapshot can pin a second copy of the whole cache, which the memory limit does not allow |
| A write-through tree that changes in place (chosen) | The "after" column |

## Design

`PageTree` is a B+tree of 4 KiB pages. A page has two fence keys and all rows between them, so it
also answers that a key or a range is empty. Keys between pages are not cached.

- **Snapshots keep no old rows.** A page has the version of its last change. A snapshot uses the
  pages that are not newer, and reads its RocksDB snapshot for the others.
- **Readers take no lock**, because scan threads have a low priority. A reader copies rows and then
  checks the page's sequence counter. The descent is not validated at all: pages are never unmapped,
  and a wrong page has the wrong fence keys.
- **A partition that starts empty is one empty page**, so written rows stay cached until they are
  evicted, on the replica too. After a restart, a catch-up or a bulk load, scans fill the tree. A
  scan thread posts its rows to the loop, which repeats the writes made since that snapshot.
- **A get never loads a page.** That needs a seek in every level without Bloom filters. The point
  cache stays for rows outside the pages.
- **A full tree resists scans.** One short scan in 16 loads a page, and long scans replace at most
  the capacity in two minutes.
- Rows with a value above 1,500 bytes or a key above 250 are not cached.

Since most reads no longer reach RocksDB, writes wait in one batch until it has 8 KiB or a read or a
snapshot needs them.

## Measurements

One store with 16 partitions, a million rows of 190 bytes and a million of 25 bytes, uniform keys.
Thread CPU time in µs, range of three runs, both versions at the same time on different cores of a
shared machine. "After" includes the changes for page faults and filters in
[row-store.md](row-store.md).

| Operation | Before, 4 GiB | After, 4 GiB | Before, 256 MiB | After, 256 MiB |
|---|---|---|---|---|
| Row of a repeated scan | 0.22-0.27 | 0.020-0.023 | 0.22-0.32 | 0.20-0.24 |
| Seek, 0 or 1 rows | 16.6-17.6 | 0.80-0.90 | 12.9-13.5 | 13.9-15.7 |
| First get of a row | 13.4-14.3 | 1.13-1.25 | 9.7-10.3 | 10.5-11.5 |
| Put, on the loop | 4.4-4.8 | 2.5-2.9 | 3.9-4.1 | 2.1-2.2 |
| After a restart: row of the first scan | 0.25-0.36 | 0.29-0.38 | 0.25-0.27 | 0.30-0.43 |
| Row of the second scan | 0.20-0.30 | 0.017-0.021 | 0.20-0.24 | 0.14-0.15 |
| Seek | 26-33 | 15-16 | 17-22 | 16-27 |

With 256 MiB the pages hold less than a tenth of the rows, so that column shows the costs: about a
tenth for uncached gets and seeks, which also have a quarter less block cache, and a fifth to a half
for the scan that fills pages. The gain of the put there is that of the batches.

With flushes and compaction, a put took 7.9 and 8.3 µs before and 6.8 and 5.8 after, in runs of 4 and
5 million. Runs of one million had the opposite order (7.7-8.3 and 8.6-9.2), probably because one
compaction more or less decides them.

On a cluster with 8 cores, and together with the batch operators of the same release, the dashboard
over 10M rows took 1.9 to 2.1 s cold and 126 to 255 ms from its second run on. The pages took 14% of
its samples.

`bench.comparison` with 32 connections, three 1-second runs, alternately, on a shared machine. These
too include the same release's routing of short ranges. The ratios were 0.35, 0.47 and 0.26 before.

| Calls/s | Twinleaf | PostgreSQL | Ratio |
|---|---|---|---|
| `range_10` | 64k (46-72k), 97 µs | 91k (82-91k), 87 µs | 0.70 |
| `range_1000` | 10.3k (9.1-11.3k), 557 µs | 11.1k (11.1-12.1k), 700 µs | 0.93 |
| `secondary_index` | 54k (53-59k), 121 µs | 71k (68-73k), 110 µs | 0.76 |

## What failed

- All page headers share a few cache sets, so we tried a stride of 4,160 bytes. A get took 1.40 µs
  instead of 1.18. Prefetching 4 lines of a page instead of 8 gave 1.33.
- Loading a page on every fourth uncached get, while the tree has room (the commit "Load a page on
  every fourth uncached get while the tree has room", since reverted). After a restart, successive
  100,000 gets took 13.0, 9.7, 6.3, 4.8, 3.9, 3.1, 2.6 and 2.4 µs with it, and 8.2, 6.5, 6.7, 4.7,
  3.6, 3.3, 2.8 and 2.9 without.
- We expected a get to take 0.5 µs. Most of its time is the first access to each of two pages.

## What is left

The store is still 12% of the CPU of `oltp_update_non_index` and 15% of `oltp_insert`, without flushes
and compaction: about half for the memtable and half for the pages, both mostly cache misses.
