# An UPDATE left generated values of two time zones in a row

**Found by** an independent model-run test of clients and connectors.

**Symptom.** A session in `+09:00` inserted a row with two `STORED` columns that convert different `TIMESTAMP` columns. A session in
UTC updated one input. A MySQL replica then had another value in the other column, without an error.

**Cause.** An `UPDATE` computed only the columns whose inputs it assigns. A replica computes all of them in one zone.

**Fix.** An update that computes a column which depends on the time zone computes all such columns, as MySQL with a binary log does.
Other updates leave the row in its zone, so they keep their fast paths.

**Cost.** Such an update evaluates more expressions. If one of the columns is in a shard key, a global index or a foreign key, it runs
on the aggregator.

**Test.** `test_update_computes_all_values_in_its_time_zone`.
