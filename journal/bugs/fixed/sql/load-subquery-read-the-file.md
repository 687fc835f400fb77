# A subquery of `information_schema` in `LOAD DATA` read the file instead

**Found by** an independent model-run test with applications.

**Symptom.** With `SET total = (SELECT COUNT(*) FROM information_schema.tables ...)`, the aggregator ended with SIGSEGV or stored wrong values.

**Cause.** All three loaders made the batch of the file the reader of every virtual table. It returned the file's fields as the rows of any table, and
read beyond its buffers.

**Fix.** `LoadTableReader` sends only the file's table to the batch. All batches share one reader of `information_schema`, and so one catalog version.

**Cost.** A load with any subquery converts one batch at a time, as one that reads a table already did.

**Tests.** `LoadDataTest.ASubqueryReadsInformationSchema`.
