# A catalog of many megabytes exceeded a small memory limit (partly open)

**Found by** the independent model-run test of limits.

**Symptom.** A catalog at its limit of 16 MiB took an aggregator to 273 and a leaf to 272 of 256 MiB.

**Cause.** Each change copies and serializes the whole map several times on a voter, outside the budget.

**Fix.** A state file is written with one copy less. Each node counts an estimate of its copies against the budget, up to five
eighths of it. Statements that add definitions get error 1041 while the estimate is above three quarters of the budget on any node
that answers. The check precedes the statement, because running jobs, `DROP`, loads and repairs must always proceed.

**Cost.** At 128 MiB, the catalog is limited to 4 MiB, or about 45,000 columns. From 2 MiB, such statements ask all nodes first.

**Open.** A catalog that is already too large is kept: after a restart with a lower limit, or one `RESTORE`. Refusing those would
make data unreachable. By reading, each long statement also keeps the views of its catalog version, uncounted. Versions would have to
share their entries, and voters store changes instead of whole maps.

**Test.** `test_large_catalog_keeps_to_the_limit`. `test_catalog_keeps_to_a_lowered_limit` is expected to fail.
