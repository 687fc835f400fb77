# A SET column found no parent, and a cascade changed unrelated columns

**Found by** the independent model-run test of transactions and constraints.

**Symptom.** Each child with a `SET` key got error 1452, or was dropped by `IGNORE`. A cascade of one part of a key also
gave the other parts the parent's letter case.

**Cause.** The conversion for key ranges has no result for `SET`, which counted as a missing parent. The cascade
assigned the whole key.

**Fix.** The check converts the members itself, and the cascade assigns only the parts that have changed.

**Test.** `tests/sql/answers/foreign_key_values.test`.
