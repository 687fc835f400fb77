# The renewal of a base copy deletes the only usable one (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The source died within a second after it had renewed a base copy. `PROMOTE STANDBY` of a standby that had not
loaded that partition failed for good with "no usable base copy".

**Cause,** from reading the code. `WriteBaseCopy` deletes the earlier copies before the archived log and a recovery point have
passed the new copy's ceiling.

**Test.** No test shows this bug yet.
