# Speculative column batches

## Problem

"Stock by category" cost 343 ns a row on data larger than memory, and the target was 40. [Earlier work](execution-model.md#scans) had rejected column batches,
because they need a second form of every expression. Since then the row code has gained hundreds of special cases of MySQL, so that objection has only grown.

## Options

| Option | Verdict |
|---|---|
| A vectorized engine beside the row engine | Two definitions of every conversion, warning and error. Not built |
| Generated machine code | A compiler as a dependency, and the same duplication. Not built |
| Column blocks in the files | 2 ns a row in a microbenchmark, but point reads are the main job and need whole rows. Not built |
| Batches that may give up | Chosen |

A kernel handles only 64-bit numbers without an overflow, where SQL and the processor agree. Every other node runs its row code behind a cache of distinct inputs,
which makes `status = 'paid'` a table lookup under any collation. At any error or warning, the batch goes through the row path. So a kernel may evaluate both branches
of a `CASE`, and needs no rule for the order of diagnostics. [Batch scans](../../docs/internals/batch-scans.md) describes the result.

## Measurements

`python3 -m bench.scans scans`, in ns of CPU of all nodes for each row. These are single runs on a saturated 32-core Intel Xeon virtual machine, with the LSM engine
and 600,000 items. They show what each step gained, and are higher than on an idle machine.

| Version | Count | Stock by category | Filter | Text groups | Top 10 | Join | `LIKE` | 20,000 decimal groups |
|---|---|---|---|---|---|---|---|---|
| Batches, rows in the row cache | 64 | 95 | 89 | 110 | 52 | 120 | 234 | 227 |
| The same with 192 MiB, so that orders come from LSM blocks | 78 | 108 | 76 | 92 | 44 | 133 | 215 | 678 |
| Row cache, with one copy of each page and decimals hashed as numbers | 41 | 84 | 70 | 88 | 38 | 103 | 198 | 152 |

## Wrong guesses

- We expected decompression to be the largest part. But the row cache was slower than LZ4 blocks: GCC compiled its copy of each row, whose size has a known bound,
  to `rep movsq`. That function took 58% of a `COUNT(*)`.
- The random comparison with the row path found two bugs before the first release. Rows that a batch had passed lacked the columns of their filter, and the
  value of an added column in older rows was read from freed memory.

## What is still slow

- A function of a column with many distinct values, such as `LIKE` on an email address or a comparison of a `TIMESTAMP`, runs its row code for every row.
- Each of the up to 16 parts of a scan on a pair builds its own groups, so many groups cost more than their rows.
- A scan through a secondary index that does not cover the query looks up each row.
