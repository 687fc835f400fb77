# ALTER TABLE can break a foreign key, a CHECK or a default

**Found by** the independent model-run test of client histories.

**Symptom.** `MODIFY` of a foreign key column that pads or trims it, such as `BINARY(4)` to `BINARY(8)`, leaves orphans.
`DATETIME` to `DATETIME(3)` leaves rows that violate `CHECK (LENGTH(d) = 19)`. `ADD z INT DEFAULT (y * 2), ADD y INT
DEFAULT (id + 1) AFTER id` stores NULL in `z`. Commit fbb7d93 has all three.

**Cause,** from reading the code. `ddl/definitions/transition.cc` validates a kept foreign key only if its weights change, validates
kept checks only if a column is converted, and computes new columns in the order of their ids.

**Open.** No fix was tried. MySQL refuses the first with 1832 or 1833 and the second with 3819, and computes defaults by
position.

**Test.** Three tests in `tests/cluster/schema/test_altered_constraints.py` are expected to fail.
