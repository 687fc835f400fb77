# ALTER TABLE could break a foreign key, a CHECK or a default

**Found by** the independent model-run test of client histories.

**Symptom.** `MODIFY` of a foreign key column that pads or trims it, such as `BINARY(4)` to `BINARY(8)`, left orphans.
`DATETIME` to `DATETIME(3)` left rows that violate `CHECK (LENGTH(d) = 19)`. `ADD z INT DEFAULT (y * 2), ADD y INT
DEFAULT (id + 1) AFTER id` stored NULL in `z`. Commit fbb7d93 has all three.

**Cause.** Nothing recorded what depends on a column. The job validated a kept foreign key only if its weights changed and
kept checks only if some column was converted, and computed new columns in the order of their ids.

**Fix.** [The dependency graph and the validator](../../../design/table-validator.md). The same cause had more instances:

- `CONVERT TO CHARACTER SET` left orphans in a table that references itself, if `'A'` was the child of `'a'`.
- A check or a default that was added together with a wider `DATETIME` saw the old type.
- A default that read a later expression default or an `AUTO_INCREMENT` column was accepted.
- `DROP b, ADD b` rebound the defaults that read `b`.
- `CONVERT TO CHARACTER SET` kept a default that the character set lacks.
- The index of a foreign key could be dropped while the parent was missing.

**Tests.** `test_altered_constraints.py`, `test_random_schema_changes.py` and the transcript `dependencies.txt` fail on
0.3.0. `RevalidationTest` runs a write between every two actions of the job.
