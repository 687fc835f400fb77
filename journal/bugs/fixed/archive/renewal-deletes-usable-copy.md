# The renewal of a base copy deleted the only one that a standby could use

**Found by** an independent model-run test of the operator's tools.

**Symptom.** If the source was lost within seconds of a renewal, no new standby could ever be promoted.

**Cause.** A standby needs a recovery point above all changes in the copy, but the previous copy was deleted at once.

**Fix.** The previous copy stays until a recovery point is a minute newer than the new one. A standby takes the latest
usable copy.

**Cost.** A partition has two base copies for about five minutes after each renewal.

**Test.** `StandbyTest.SourceCanBeLostJustAfterTheRenewalOfABaseCopy` failed without the fix.
