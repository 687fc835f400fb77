# The binary log loaded large documents and latin1 texts whole

**Found by** the author of [the fix for large rows](binary-log-copies-large-rows.md).

**Symptom.** The update of a row with a JSON document of 15 MB raised the peak of an aggregator by 240 MiB.

**Cause.** The encoder needed several times the document, and a latin1 text twice its size. The reservation was granted even beyond the
budget, because a refusal would stop the log.

**Fix.** Both are converted in pieces, from one spill file to another. A scanner divides long strings and containers, and the former
encoder converts the pieces, so the events have the same bytes. A container's entries hold sizes until its end gives their offsets. With
pieces of 512 KiB, the peak still grew by 47 MiB, probably because each worker keeps its freed pages. With 64 KiB, it grew by 24 to 33 MiB in six
runs, and by 21 to 25 MiB for a `LONGBLOB`.

**Cost.** The result of a document is written to a temporary file twice.

**Open.** A document with a key or a binary string of about 512 KiB or more is still converted whole. A row with a generated column that
depends on the time zone needs twice its size. The blocks of a load, and rows of many values below 1 MiB, are not charged.

**Tests.** `test_large_row_keeps_an_aggregator_within_its_memory_limit[document]`, `test_replica_gets_rows_with_large_values` and
`SpilledJsonTest`, which compares the bytes with those of the whole encoding.
