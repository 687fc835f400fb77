# With the binary log on, a commit read old rows on a leaf's event loop

**Found by** an independent model-run test of the storage engine.

**Symptom.** A transaction deleted 12,000 uncached rows of 1,600 bytes. Other clients waited for over 0.5 s, and one run had
four failovers.

**Cause.** `AppendBeforeImage` read with `ReadMode::kBlocking`, and relied on a cache that rows of over 1,500 bytes never enter.

**Fix.** A small commit uses the [values that its branch has kept](../replication/damaged-block-ends-binary-log.md). For one
that is logged in parts, a worker reads and returns the values of up to 256 rows at a time.

**Cost.** See the other entry.

**Tests.** The small case of `test_block_that_is_damaged_before_the_commit_keeps_its_image` passes only without a read at the
commit. No test measures the stall.
