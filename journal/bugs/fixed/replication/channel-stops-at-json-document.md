# A large or deep JSON document stopped a channel


**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** An array of 100,000 small objects, 2 MB in all, needs 332 MB, so it stops the channel of an aggregator with 512
MiB. A document of depth 100 stops a channel at any limit. A client can insert both.

**Cause.** `JsonReader` turns a document into nested calls of `JSON_OBJECT` and `JSON_ARRAY`, and wraps
it in one more array.

**Fix.** `JsonReader` writes the text of a JSON value in one pass, and the statement gets it as a parameter.

**Cost.** None.

**Tests.** `test_large_document_is_applied`.
