# Valid statements got errors

**Found by** the independent model-run test of the answers of SQL statements.

**Symptom.** 1242 from a subquery in a branch that no row takes; 1055 for a subquery that reads a computed group key;
1064 for `a JOIN b JOIN c ON ... ON ...` and `FROM FIRST`; 1093 for an aliased subquery in `INSERT ... VALUES`; 3587 for
an `INTERVAL` frame over a `TIME`.

**Cause.** The aggregator computed the subquery in advance. The grouping check saw only the columns under the key. The
other three checks were too strict.

**Fix.** Error 1242 is deferred until a row reads the value. The binder records what subqueries name. The other forms
are accepted, except that the subquery in an `INSERT` of several rows is error 1235, because each row would have to see
the earlier ones.

**Test.** `tests/sql/answers/scalar_subqueries.test`, `nested_joins.test` and `window_frames.test`.
