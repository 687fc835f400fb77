# The fixes of a refused submission

A change after fbb7d93 mixed a new storage engine, a cost-based planner and renames with bug fixes. It failed the test
`full-disks`, and was never released. Commit f09a982 keeps all of it as one snapshot; the history reaches it through a
merge that takes none of its changes. Its fixes were found from its changelog, journal and diff, and ported one by one.

`full-disks` failed because compactions filled the disk and their error was cleared. 8be0eb9 and ccd9426 fix that.

## Ported

| Fix | Commit |
|---|---|
| Mistyped operands, the date parser, `BIGINT` against `DOUBLE`, collations of searches, parameter types, invalid date literals, `ROLLUP` of no rows, repeated `RAND()` | 80c1ad0, 13e2ac3 |
| Large writes outran a catch-up; a fenced write kept its staged parts; an idle shard kept a dropped table; a reserve for compactions | 8be0eb9 |
| A missing staged part failed an assertion; a failed statement kept its memory | 54e4bf5 |
| `EAGAIN` of io_uring ended a node | be431d9 |
| Reads that an old disk could roll back, after an error reply or on a former primary | 6c52c8e |
| A leaf that failed during its removal was lost as evidence; a degraded leaf got records | bc44640, 11cd700 |
| Two locking reads of one row during a key change; a job as the victim of a deadlock | 186791c, f0dcf7a |
| The order of a subquery in a locking read; deadlocks among many holders or through a job; error 1877 after a lost lock | 8af6692 |
| `SKIP LOCKED` beyond its limit | d67ad5e |
| An update held its rows three times; blocked log output | 3f6da1d, 7df98ba |
| A request limit that sustained itself; errors in planned moves | fce856a |
| Detection of slow links and reads; deltas for the voters, and shared partitions in the map | 1f2fc6e |

## Not applicable

- Faults of its own engine and planner: a starved level 0, the file reader's interrupted wait, the outage of `bulk-load`,
  and missing rows in an index union. The test cases of the last are kept, and pass on fbb7d93.
- Two faults of lazy snapshots, which are removed.
- A copied `TIMESTAMP` that loses a repeated hour, as in MySQL. The accurate instant stays.

## Not ported

None of these loses data or gives a wrong answer.

| Fix | State |
|---|---|
| Shared runs for the readers of a hot row | [Fixed in another way](../bugs/fixed/limits/hot-row-readers.md) |
| Admission and growing windows for fan-outs | [Fixed in another way](../bugs/fixed/limits/unread-fan-out-memory.md) |
| Urgent elections and one pre-vote at a time; large copies on workers; a rate limit for rollbacks, which did not help when tried | [Open](../bugs/open/stalls-on-240-nodes.md) |
| A scan waits instead of being refused for 0.5 s after shedding | It had no test there |
| A `SKIP LOCKED` candidate that fails its recheck is released; sharers of a counter do not deadlock in a schema change | Both are exceptions in the manual |

## Its three failures on 240 nodes

In `pair-freeze` and `leaf-old-disk-forced`, one REPEATABLE READ read of a healthy partition got error 1213. That also
happens without lazy snapshots, and has since been [fixed](../bugs/open/snapshot-refused-during-failover.md). Two errors of `bulk-load` on other partitions have no diagnosis.
None of the three has run on 240 nodes since.
