# Safe update mode allowed writes of whole tables, and refused joins by key

**Found by** an independent model-run test of queries and plans.

**Symptom.** `WHERE id = 1 OR 2` and `LIKE '%x%'` deleted all rows, and an `UPDATE` that joined by keys got error 1175.

**Cause.** The mode tested whether any candidate plan had a scan without ranges. A range can cover the whole index at
run time, and a hash join that the planner discards has none.

**Fix.** `IsUnrestrictedWrite` examines the conditions with the statement's values. Each written table needs a key range
from constants, or from the columns of a table that has one. Deriving this from the chosen plan, as MySQL does, would
let statistics decide whether a statement is refused.

**Cost.** In safe update mode, `UPDATE` and `DELETE` are planned for each execution.

**Test.** `tests/sql/answers/safe_updates.test`.
