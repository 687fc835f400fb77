# A drain cut off results

**Found by** the independent model-run test of clients and connectors.

**Symptom.** After SIGTERM, a slow reader lost the end of a finished result.

**Cause.** A connection with unsent output counted as idle, for the drain and for `wait_timeout`.

**Fix.** It is not idle until its output is sent, `net_write_timeout` has passed, or the drain times out. The original
case depends on the kernel's socket buffers, and passed without the fix on the machine where the fix was made. The
simulator shows the same condition through `wait_timeout`.

**Test.** `ConnectionTest.IsNotIdleWhileItHasUnsentOutput`.
