# A dump changed or could not create some views

**Found by** the independent model-run test of connectors.

**Symptom.** After a `mysqldump` round trip, a view compared its literals in the default collation. A dump failed with
error 1235 or 3146 if a view applied a date or JSON function to a view with a later name. A view that named its
own database still read that one when the dump was loaded into another.

**Cause.** `information_schema.VIEWS` reported the default collation. A dump first creates each view as
`SELECT 1 AS name, ...`, and those functions refuse an integer when they are planned.

**Fix.** The table reports the view's collation. If a new view cannot be planned, it is planned again with NULL in the
columns of such stubs. `SHOW CREATE VIEW` omits the current database, unless the view names another one or has a `WITH`.

**Tests.** `ViewSettingsTest`.
