# A catalog of many megabytes exceeded a small memory limit

**Found by** the independent model-run test of limits.

**Symptom.** A catalog at its limit of 16 MiB took an aggregator to 273 and a leaf to 272 of 256 MiB.

**Cause.** Each change copies and serializes the whole map several times on a voter, outside the budget.

**Fix.** A state file is written with one copy less. Each node counts an estimate of its copies against the budget, up to five
eighths of it. Statements that add definitions get error 1041 while the estimate is above three quarters of the budget on any node
that answers. The check precedes the statement, because running jobs, `DROP`, loads and repairs must always proceed.

**Cost.** At 128 MiB, the catalog is limited to 4 MiB, or about 45,000 columns. From 2 MiB, such statements ask all nodes first.

**A catalog that is already too large** is kept after a restart with a lower limit or after a `RESTORE`, because refusing it would
make data unreachable. So the copies themselves had to go. Peaks during one `DROP VIEW`, with 11.7 MB of views and a limit of 128 MiB:

| Change | Master | Leaf that votes |
|---|---|---|
| None | 121 to 124% | 81 to 82% |
| Versions share the text of views; schema jobs use the aggregator's decoded catalog; state files are streamed | 102% | 82 to 83% |
| A voter's file is written from its state instead of a copy. It was a wrong guess for the master | 101 to 102% | 74 to 75% |
| The compression buffer of a proposal is not filled with zeros | 93 to 94% | 74 to 75% |

**What cannot be removed.** An aggregator needs every definition in memory to serve without a master, and an operator can choose any
limit below that. A node with such a catalog now logs a
warning with both sizes, and `RESTORE` returns one. The master still has six copies during a change. Fewer would need voters that
store changes instead of whole maps.

**Tests.** `test_large_catalog_keeps_to_the_limit` and `test_catalog_keeps_to_a_lowered_limit`.
