# A full epoll set aborted the node

**Found by** the model-run [audit of aborts](../../../design/abort-audit.md).

**Symptom.** With `epoll_ctl` failing as it does at `fs.epoll.max_user_watches`, one more connection ended the
aggregator.

**Cause.** The call was asserted.

**Fix.** That connection is closed. The test then showed a second instance: a thread creates its io_uring at its first
write. It now uses the writer thread in that case.

**Test.** `test_connections_beyond_the_epoll_limit_are_closed`.
