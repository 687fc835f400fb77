# A locking search by a global unique key found no row

**Found by** an independent model-run test of jobs and materialized views.

**Symptom.** With a `SET` column in the shard key and a lookup index, `UPDATE`, `DELETE` and `FOR UPDATE` missed a row
that `SELECT` found.

**Cause.** The join that fetches the rows took empty call arguments for an empty input. With a lookup index, the
arguments exist only after the lookups are routed.

**Fix.** It asks whether lookups are pending, and routes them before it compares the arguments of two attempts.

**Cost.** None.

**Test.** `tests/sql/answers/set_shard_keys.test`.
