# With the binary log on, a commit reads old rows on a leaf's event loop (open)

**Found by** an independent model-run test of the storage engine.

**Symptom.** A transaction deleted 12,000 uncached rows of 1,600 bytes. Other clients waited for over 0.5 s, and one run had
four failovers. With `log_bin = OFF`, they waited 0.04 s.

**Cause,** from reading the code. `AppendBeforeImage` reads with `ReadMode::kBlocking`, and relies on a cache that rows of over
1,500 bytes never enter. Only spilled commits call `LoadBeforeImages`.

**Test.** No test shows this bug yet.
