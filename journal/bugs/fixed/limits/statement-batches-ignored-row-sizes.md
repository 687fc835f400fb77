# The batches of statements were limited by counts

**Found by** an independent model-run test of queries and plans.

**Symptom.** These statements took a node far past `--memory-limit`, and most then got error 1041:

| Statement | Peak | Cause |
|---|---|---|
| An autocommit `SELECT` by key with 1,000 result rows of 1 MB | 1,016 MiB of 512 | `QueryBody::Run` held 1,024 rows while the statement could restart |
| A correlated subquery that compares a value of 3 MB in 256 partitions | 1,165 MiB of 256 | `BatchedCall::Lookups` copied the value for all partitions at once |
| A `DELETE` of 260 parents of 800 KB | 250 MiB of 128 | `Modification::Run` loaded 256 parents |
| An upsert of 260 short rows whose duplicates have 800 KB | 178 MiB of 128, on the leaves | A prefetch read 256 rows, and the leaf could spill its output only after 256 reads |

**Fix.** `BatchLimit` ends a batch at 1/32 of the budget or 16 MiB, or when the budget is full, and always admits one row. A query whose held rows
reach it runs again with a pinned snapshot. A long argument goes to a few partitions at a time. A prefetch still locks all its rows, but keeps only the
long values that fit, and reads the others again when it needs them. That also covers cascades through a global index, whose entries do not show the size of their rows.

**Cost.** The prefetched rows beyond the limit cross the network up to three times, and a long argument takes several round trips.

**Tests.** `tests/cluster/limits/test_memory_limit.py`.
