# A lack of kernel memory at a log write ended the node

**Found by** a model-run review of the code against the manual pages of its dependencies.

**Symptom.** Not seen in a real run.

**Cause.** `io_uring_enter` returns `EAGAIN` when the kernel lacks memory, and the log's writer asserted success.

**Fix.** It submits again after 1 ms.

**Test.** `LinuxRuntimeTest.DurableWriteIsReadBack`, which injects that error.
