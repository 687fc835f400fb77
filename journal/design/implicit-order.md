# The order of rows without ORDER BY

## Problem

MySQL returns rows in the order of the index that it reads, and applications rely on that for short lists and for `LIMIT 1`. Here the rows came
partition by partition.

| Option | Verdict |
|---|---|
| Merge every result in index order | Not built. Dumps and other large reads would pay for sorts on the leaves |
| Sort on the aggregator if the result ends within 1,000 rows and 256 KiB | Chosen. A large result pays only for its key columns |

That sort cannot choose the rows of a `LIMIT`. A limit on one table therefore gets the order of its index as an `ORDER BY`, and costs as much:
each partition reads up to its first match. Limits on joins keep their earlier behavior.

MySQL scans a covering secondary index in place of the table, and then has that index's order. Twinleaf keeps the order of the primary key.
