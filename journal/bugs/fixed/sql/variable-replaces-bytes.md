# A user variable replaced bytes by question marks

**Found by** the independent model-run test of clients.

**Symptom.** Bytes that a driver sends as a string were stored as `?` after `SET @token = ?`.

**Cause.** Each read converted the value from the default collation to the variable's.

**Fix.** A value that has the right kind is not converted.

**Test.** `test_variable_keeps_the_bytes_of_a_string`.
