# The columns of a JSON_TABLE row were not charged

**Found by** an independent model-run test of crashes.

**Symptom.** 2,000 columns with the path of one value of 1 MB took an aggregator to 1.5 GiB of 256 MiB.

**Cause.** The operator charged only the parsed document, and computed all columns of a row without a yield.

**Fix.** Each column now counts its work and its memory, as the result of a function does. A row beyond the budget gets error 1041.

**Test.** `test_wide_json_table_is_refused_at_the_budget`.
