# A channel stopped at a note beside an invalid ENUM value

**Found by** an independent model-run test of the fixes of channels and the binary log.

**Symptom.** A row with an invalid `ENUM` value and a `VIRTUAL` column that rounds a `DECIMAL` stopped the channel. Release 0.4.0
applied it.

**Cause.** Such a row is written with `IGNORE`, and any further warning stands for an error. The count included notes, which are
no errors in strict mode.

**Fix.** The count omits notes.

**Cost.** None.

**Test.** `test_rounded_virtual_value_beside_an_invalid_enum_is_applied`.
