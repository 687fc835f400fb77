# An aborted multipart upload counted as a base copy

**Found by** an independent model-run test of the client libraries.

**Symptom.** A completion got the status 200 without a result. The leaf deleted the earlier base copy, and a lost pair could
not be restored.

**Cause.** The client looked only for an `Error` element.

**Fix.** A completion needs `CompleteMultipartUploadResult`.

**Cost.** None.

**Test.** `test_base_copy_is_repeated_after_a_completion_without_a_result` failed without the fix.
