# Storing an extreme DOUBLE as text aborted the node

**Found by** random statements in the model-run [audit of aborts](../../../design/abort-audit.md). No release had it.

**Symptom.** Storing `5e-324` in a short `VARCHAR` ended an aggregator, and an `UPDATE` ended a leaf.

**Cause.** The rounding of a `FLOAT` to a column's length had just been extended to `DOUBLE`. It used `std::stod`, which
throws for subnormal numbers and overflows.

**Fix.** It uses `strtod`.

**Test.** `test_extreme_doubles_are_rounded_to_fit_a_text_column`.
