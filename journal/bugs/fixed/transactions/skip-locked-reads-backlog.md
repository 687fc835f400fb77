# Concurrent SKIP LOCKED consumers read the whole queue

**Symptom.** Eight consumers took 50 rows each from a queue of 400,000 with `ORDER BY id LIMIT 50 FOR UPDATE SKIP LOCKED`.
Some statements took 10 s, and 28 in one run failed for lack of memory.

**Cause.** All consumers find the same candidates and lock them one by one, so each gets about an eighth. The plan read the
limit, then 128 rows more, and then everything.

**Fix.** After the first pass, an index order is read in pages. A page lasts until one leaf thread's rows are used up. Pages
start at 16 rows and grow by 2. Joins and sorted results cannot be paginated; they get one more pass, with 2,048 spare rows.

One run each, on 16 partitions of two leaves and a busy machine:

| Step | Rows read per statement | Errors |
|---|---|---|
| Before | 12,841 | 28 |
| Pages of 64, 256, 1,024 and more rows, as for joins | 9,687 | 0 |
| A page lasts until a leaf thread's rows are used up | 10,081 | 0 |
| Pages of 16, 18, 20 and more rows | 2,070 | 0 |

The guess that any pagination would do was wrong. A consumer that has fallen behind spends a call on each row that the others
have taken, and they advance just as fast. Only a new page lets it skip those rows.

**Remaining cost.** Each partition reads a whole page, and each candidate takes a call.

**Test.** `LockContentionTest.ConcurrentQueueConsumersDoNotReadTheBacklog`.
