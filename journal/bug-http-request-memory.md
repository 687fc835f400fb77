# One HTTP request exhausted a node

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** Millions of headers, or a chunked body, took over 1 GiB without a login.

**Cause.** cpp-httplib 0.11 limits only `Content-Length`.

**Fix.** A request has at most 16 KiB and 2 s. Other methods than GET and HEAD are refused before their body is read,
since it could be compressed. Ranges are ignored, since each copies the response.

**Test.** `test_large_http_request_keeps_to_the_limit`.
