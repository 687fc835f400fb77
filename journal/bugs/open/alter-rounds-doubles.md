# ALTER TABLE rounds values that MySQL keeps (open)

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** After `MODIFY` from `DOUBLE(10,4)` to `DOUBLE(10,2)`, both servers print 1.2345 as 1.23. But MySQL still computes with
1.2345, and Twinleaf with 1.23. A channel applies the change, so sums can differ from the source's.

**Cause.** MySQL changes only the definition. Twinleaf converts the values, as a dump and a load would.

**Test.** The case `reduced-scale-of-double` in `tests/differential/test_open_differences.py` is expected to fail.
