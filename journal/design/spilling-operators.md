# Spilling operators

## Problem

A statement failed with error 1041 once its buffered rows took half of a node's budget. With 256 MiB for each node, that refused
`GROUP BY`, `DISTINCT`, `COUNT(DISTINCT)`, `ORDER BY`, even by the primary key, and a hash join over 4 million rows of 250 bytes.

## Options

| Question | Option | Verdict |
|---|---|---|
| Files | Mapped files | A page fault blocks an event loop, and mapped pages count as resident. Not built |
| | Named files, removed at the next start | Needs cleanup code for every exit path. Not built |
| | Unlinked files, written by workers | Chosen |
| Hash join | Partition both sides by hash | Sequential I/O, but it loses the order of the left side, which plans rely on, and does not serve subqueries, which probe the same table. Not built |
| | One run sorted by hash, probed by block | Chosen. It needs no change of the planner. A probe is a random read once the table exceeds the page cache |
| Grouping | Partition by hash | One large `COUNT(DISTINCT)` group would need a second mechanism. Not built |
| | Sort the partial states, and each distinct value | Chosen |
| Index order | One fiber for each partition on the leaf | The fibers would share one frame's slots and operator states. Not built |
| | One request for each partition | Chosen. The aggregator already merges streams. Beyond 16 partitions for each leaf thread, the sort spills instead |

Repartitioning between leaves was not built. The first, second and last rows below show its place: one aggregator thread is the limit.

## Measurements

One run on a busy machine, with 4 million rows, 4 leaves, 8 partitions and 256 MiB for each node. Each row uses another operator's change.
The Python client limits the wall time of the two sorts.

| Statement | Wall time | CPU of the aggregator | CPU of all leaves | Peak memory: aggregator, leaf |
|---|---|---|---|---|
| `GROUP BY` with 4 million groups | 15.3 s | 12.9 s | 9.1 s | 79, 196 MiB |
| `DISTINCT` | 20.5 s | 20.5 s | 6.3 s | 85, 137 MiB |
| `COUNT(DISTINCT)` | 3.2 s | 3.1 s | 3.0 s | 99, 139 MiB |
| `ORDER BY` | 17.0 s | 2.7 s | 14.3 s | 46, 143 MiB |
| `ORDER BY` the primary key | 16.7 s | 3.0 s | 7.5 s | 47, 135 MiB |
| Hash join | 46.6 s | 44.3 s | 8.9 s | 72, 136 MiB |

## What failed

The first merge of runs returned empty entries, and every existing SQL script passed, because none spilled. The scripts therefore also
run with thresholds of 1 and 300 bytes.
