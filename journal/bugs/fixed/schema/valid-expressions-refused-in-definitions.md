# Definitions refused some expressions that MySQL accepts

**Found by** an independent model-run test of the newer SQL features, and one of clients and connectors.

**Symptom.** An index on `LEFT(body, 5)`, `RIGHT` or `SUBSTRING` of a `TEXT` column gets error 1071. `FROM_UNIXTIME(column)`
gets error 3763 in a generated column, 3758 in an index and 3814 in a check. So such a MySQL schema does not load.

**Cause.** The three functions kept the length of their argument, and `FROM_UNIXTIME` counted as a clock because it depends on the
time zone.

**Fix.** Constant positions and counts limit the length. A definition can call `FROM_UNIXTIME`, which uses the time zone of the
statement that writes the row. As with other expressions that depend on the zone, a query uses such an index only by the column's
name.

**Cost.** None.

**Test.** `tests/sql/answers/definitions.test`.
