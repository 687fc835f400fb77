# ALTER TABLE stored other values than MySQL

**Found by** the independent model-run test of schema changes and loads.

**Symptom.** 1 became '0' in `ENUM('0','1')`, BIT 1 became the byte 01 in a CHAR, and '2024-00-00' became a DATE in
strict mode. `AUTO_INCREMENT = 1000` numbered from 1, zeros stayed in a new AUTO_INCREMENT column, and a FLOAT default
had six digits.

**Cause.** The job converted as INSERT does, always allowed zero dates, and numbered with the old definition's option.
The default was stored as it is displayed.

**Fix.** `ConvertStoredValue` goes through text or an integer where MySQL does, and the job stores the statement's rules
for zero dates. A zero in a column that becomes AUTO_INCREMENT [gets a number](auto-increment-over-zero.md).

`CONVERT TO CHARACTER SET` also did not widen TEXT, and a number could not become JSON. Both gave errors.

**Tests.** `ConversionTest` and `RowNumberingTest`.
