# A channel stopped at values of FLOAT(M,D) that its source had stored

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** After `MODIFY` from `DOUBLE(10,4)` to `DOUBLE(10,2)`, each update or deletion of an older row stopped the channel, which
release 0.4.0 did not do. In both, the insertion of 999999.99 into a `FLOAT(8,2)` stopped it with error 1264.

**Cause.** MySQL [keeps the digits](../schema/alter-rounds-doubles.md) of existing values at that change, and the channel demanded
exact values in both images of a row. The `FLOAT` nearest to 999999.99 is 1000000, which is out of range as a literal.

**Fix.** Only a value that the event changes must be exact. The `FLOAT` nearest to a column's maximum is written as that maximum.

**Cost.** The channel decodes each floating-point value of an old image twice.

**Tests.** `test_rows_are_changed_after_a_reduction_of_their_scale` and `test_limits_of_a_float_with_a_scale_are_applied`.
