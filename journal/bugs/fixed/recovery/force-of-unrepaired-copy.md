# A second FORCE lost the rows that the first repair had restored

**Found by** the independent model-run test of the operator's tools.

**Symptom.** A new replica was admitted during a repair, and died before its end. When it was forced later, a table with a
changed key had 0 of 200 rows.

**Cause.** The map dated that copy by its drop, although it still lacked all that the first forced copy had lacked.

**Fix.** A copy that is dropped during a repair keeps the partition's unrepaired epoch. Former rows and move records stay
until it has caught up or is gone.

**Test.** `ForcedRecoveryTest.CopyThatWasDroppedDuringARepairIsRepairedAgain`.
