# FORCE left indexes and reference tables inconsistent

**Found by** the independent model-run test of recovery and FORCE.

**Symptom.** After `REMOVE LEAF ... FORCE`, a unique key accepted 26 duplicates, lookups missed 53 of 100 rows, and a
reference table gave two answers. Generated keys repeated.

**Cause.** FORCE took single partitions back, and nothing looked at what other partitions store about their rows.

**Fix.** The same map version closes those partitions to clients. The master then repairs each table and opens it;
opening all at once let one table that needed a lost pair block the rest. No statement can change an entry that depends
on a closed partition, so the repair needs no table lock and other partitions keep serving. It reads all partitions of a
table with a global index or a sequence, through the master.

If two rows now have one unique value, deleting either could lose older data, so the table becomes read-only until that
key is dropped. Rows that violate other constraints are [reported](force-hides-violations.md).

**Test.** `ForcedRecoveryTest`.
