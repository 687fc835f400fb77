# A generated value of NO_UNSIGNED_SUBTRACTION stops a replica (open)

**Found by** an independent model-run test of the binary log.

**Symptom.** A session with `NO_UNSIGNED_SUBTRACTION` writes a row whose generated column is the negative difference of two unsigned
columns. A MySQL replica stops at the row with error 1690.

**Cause.** The replica evaluates the column again. The logs of the leaves do not have the writer's SQL mode, so the binary log lacks the flag.

**Test.** `test_replica_accepts_a_negative_difference_of_unsigned_columns` in `tests/cluster/binary_log/test_known_differences.py` is
expected to fail.
