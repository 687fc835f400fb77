# The manual's repair of a row with a NULL key left its materialized views wrong

**Found by** an independent model-run test of the upgrade, with data that release 0.4.0 had damaged.

**Symptom.** After the row was deleted as the manual said, a query through a view counted 49 rows instead of 50, without an error.

**Cause.** The `UPDATE` of release 0.4.0 that stored the row had also subtracted a row of `NULL` values from each view. A deletion takes back
only the row that was stored.

**Fix.** The repair in the manual also creates the table's materialized views again. The upgrade does not rebuild all views for this, because
the damage occurs only together with such a row, which needs the operator anyway.

**Test.** The finder's script, which needs the 0.4.0 binary, passes with the new step. The suite has no test, because no current statement can store such a row.
