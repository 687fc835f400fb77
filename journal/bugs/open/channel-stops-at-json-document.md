# A large or deep JSON document stops a channel (open)

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** An array of 100,000 small objects, 2 MB in all, needs 332 MB, so it stops the channel of an aggregator with 512
MiB. A document of depth 100 stops a channel at any limit. A client can insert both.

**Cause,** from reading the code. `JsonReader` turns a document into nested calls of `JSON_OBJECT` and `JSON_ARRAY`, and wraps
it in one more array.

**Test.** `test_channel_continues_after_an_ordinary_statement` in `tests/cluster/binary_log/test_channel_differences.py` is
expected to fail. It covers only the depth.
