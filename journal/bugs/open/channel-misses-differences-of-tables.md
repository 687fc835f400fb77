# A channel misses some differences between its tables and the source's (open)

**Found by** a review of the fixes for [column types](../fixed/replication/channel-ignores-column-types.md) and
[cascades](../fixed/replication/channel-runs-cascades-that-source-lacks.md); these cases were not run.

**Symptom.** If a table differs from the source's, a channel can store other rows without an error:

- The members of an `ENUM` or `SET`, or two columns of one type, have another order, and the source has
  `binlog_row_metadata = MINIMAL`.
- A `FLOAT(M,D)` or `DOUBLE(M,D)` rounds a value, or a shorter `VARCHAR` drops trailing spaces.
- The child of an InnoDB table is a MyISAM table at the source, and has a cascading key in Twinleaf that was made by hand or by
  release 0.4.0.

**Cause,** from reading the code. MySQL logs members and column names only with full metadata. The comparison of types ignores
the scale of floating-point columns and the length of text. A transaction's engine is inferred from the tables that it writes.

**Test.** No test shows this bug yet.
