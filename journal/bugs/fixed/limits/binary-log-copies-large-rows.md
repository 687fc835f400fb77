# A reader of the binary log took an aggregator past its memory limit

**Found by** an independent model-run test of the binary log.

**Symptom.** At the update of a row of 50 MB, the aggregator of a reader had a peak of 730 MiB with a limit of 256. A large JSON
document was encoded on the event loop, outside the memory budget.

**Cause.** Each stage from the leaf's reply to the client's buffer had a copy of both row images, and the indexer had the same.
Charging the copies would only have stopped the log at that row.

**Fix.** A leaf sends a large before-image in pieces, and the aggregator collects the pieces of rows and images in spill files. A
value of at least 1 MiB stays there, and the later stages get a placeholder with its hash. The event is sent from the files. JSON and
latin1 values are converted on a worker, with a reservation that other readers wait for. The bytes of the events are the same.

**Cost.** Such a value is written to a file once and read at least twice. [Some values](binary-log-converts-whole-values.md)
were still loaded whole.

**Tests.** `test_large_row_keeps_an_aggregator_within_its_memory_limit` and
`test_replica_gets_rows_with_large_values`.
