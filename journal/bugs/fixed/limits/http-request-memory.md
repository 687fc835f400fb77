# One HTTP request exhausted a node

**Found by** the independent model-run test of privileges, crashes and memory.

**Symptom.** Millions of headers, or a chunked body, took over 1 GiB without a login.

**Cause.** cpp-httplib 0.11 limits only `Content-Length`.

**Fix.** A request has at most 16 KiB and 1 s. Other methods than GET and HEAD are refused before their body is read,
since it could be compressed. Ranges are ignored, since each copies the response. The second starts at the handshake:
when it started on a thread, 400 silent clients delayed a health check by over 30 s.

**Test.** `test_large_http_request_keeps_to_the_limit` and `test_slow_http_clients_do_not_queue_up_before_a_health_check`.
