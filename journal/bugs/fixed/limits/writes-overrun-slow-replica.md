# A primary's writes overran a replica with slower flushes

**Found by** the fault checker on 240 nodes, in `bulk-load-no-master`, with a system call trace that slowed one leaf down.

**Symptom.** The leaf finished a flush every 0.5 to 0.7 s, and yet its row store stayed stalled for 14 s. Its own partitions refused
2,503 writes, and its partner's refused none.

**Cause.** A primary slowed down only for its own row store, and a replica cannot refuse records. So the partner's writes took
all of the slower leaf's capacity. By the code, its sealed memtables can then grow to 64, against the 4 that its memory limit reserves.

**Fix.** While its store is stalled, a leaf thread adds a `kWriteStall` section to each message for its peers, from cluster version 6 on.
Their writes and staged commits then wait as for a stall of their own store, but never get an error for it. They ignore a stall
after its first 3 s, so that a replica whose compactions have stopped cannot block a healthy primary.

**Cost.** Writes of over 4 KiB, and small ones beyond the reserve, can wait for 3 s because of another leaf. A replica that needs
longer than that for one flush is still overrun.

**Test.** `WriteStallTest`.
