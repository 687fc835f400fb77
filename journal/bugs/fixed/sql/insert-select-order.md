# INSERT ... SELECT resolved duplicates in the order of the partitions

**Found by** an independent model-run check of release 0.4.1.

**Symptom.** Of 300 events of 100 orders, `REPLACE` and an upsert stored another status than MySQL for 76 orders, and `INSERT IGNORE` for 59.
Generated ids did not follow the source's order either.

**Cause.** Only a small result for a client, and the source of a table that references itself, got the order of the scanned index.

**Fix.** `OrderAllRows` gives that order to the source of every `INSERT ... SELECT` whose result depends on it, also to joins, derived tables and unions.

**Cost.** The aggregator merges the partitions' sorted rows, as for an `ORDER BY` on the primary key, and a join can need a sort. That was not timed.
Groups stay unordered, and the tables of a join count in their written order, where MySQL's order follows its plan.

**Test.** `tests/differential/test_insert_order.py`.
