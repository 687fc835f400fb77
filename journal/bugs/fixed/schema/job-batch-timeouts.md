# A busy or very large row kept a schema job from ending

**Found by** the independent model-run test of schema changes and loads, and that of large data.

**Symptom.** CREATE INDEX made no progress beside four writers of one row, nor did MODIFY on rows of 60 MB.

**Cause.** A batch of one row was repeated with the same timeouts of 30 and 300 ms.

**Fix.** Once a batch has one row, further timeouts double its limits: up to 120 ms for a lock, and 77 s in all. Short
lock waits also have priority in a lock's queue. A client of that one row [waits for its rewrite](../../open/job-holds-large-row.md).

**Test.** `SchemaJobProgressTest`.
