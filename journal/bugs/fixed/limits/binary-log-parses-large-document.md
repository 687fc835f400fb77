# One JSON document took each aggregator past its memory limit

**Found by** an independent model-run test of crashes and stalls.

**Symptom.** With the binary log on and a memory limit of 256 MiB, an array of 7.6 MB ended each aggregator that took over the
index of the log.

**Cause.** The encoder parsed the whole document, and kept 40 more bytes for each element.

**Fix.** It encodes the normalized text as the parser reports it, and keeps elements in a packed form. The bytes of the events are
the same.

**Cost.** None. A [later fix](binary-log-copies-large-rows.md) moved the encoding to a worker, and charges its memory.

**Tests.** `test_position_after_a_document_of_many_elements_needs_little_memory`.
