# Readers that connected at a high rate took a leaf past its memory limit

**Found by** a rerun of an independent model-run test of crashes, hangs and stalls.

**Symptom.** With 16 readers of the binary log that each disconnect after the first events, a leaf used 314 to 400 MiB of 256. One reader
that reconnects ten times a second took it to 234 to 328 MiB.

**Cause.** The first guess, the records that [cursors](binary-log-cursors-fill-leaves.md) buffer, was mostly wrong. With one reader,
jemalloc's profile showed at most 28 MiB of live memory on a leaf of 288 MiB, and the leaf stayed at 143 MiB with `dirty_decay_ms:0`.
Any of 16 workers reads a chunk of the log into two buffers of about 4 MiB, and each worker's arena kept their freed pages. Only released
reservations purge the arenas, and a reader of the log has none. With 16 readers, the live memory did reach 99 MiB: 49 in cursors, and 38 in
the chunks of eight concurrent reads.

**Fix.** A chunk takes one buffer, and counts as a release. That also covers the archive and a replica's catch-up. A leaf thread runs one read
for each 32 MiB of its share of the budget, and at most four. If more than four cursors together buffer half of that share, the thread
also drops recent ones. It spares a cursor that has not sent a record yet, or is in the middle of one, so every reader advances.

| Highest peak of a leaf, in MiB of 256 | 1 reader | 16 readers | 48 readers |
|---|---|---|---|
| Before | 288 | 314 | |
| One buffer, which counts as a release | 153 | 215 | 235 |
| Also fewer reads and cursors | 155 | 191 | 200 |

**Cost.** Readers of old events on a small leaf wait for each other, and open their cursors more often. On a busy machine, 16 readers of 40 MB
took 12 s. Before, they took 10 s, and the aggregator refused some. An aggregator still does not count the replies that its readers have yet to take: with 48
readers, it reached 229 and 263 MiB.

**Tests.** `test_frequent_readers_keep_a_leaf_within_its_memory_limit` and `test_readers_whose_cursors_are_dropped_get_the_same_events`.
