# ALTER TABLE changed the rows of a temporary table

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** The id 0 was renumbered, `BIT`, `FLOAT` and `ENUM` values were converted by other rules, and `LAST_INSERT_ID()` changed.

**Cause.** The copy was a plain `INSERT ... SELECT`.

**Fix.** It converts with `ConvertStoredValue`, keeps 0 in a column that was `AUTO_INCREMENT` already, and restores `LAST_INSERT_ID()`.

**Cost.** None is known.

**Test.** `tests/sql/answers/stored_values.test`.
