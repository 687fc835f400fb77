# A leaf that failed during its removal left the map too early

**Found by** a model-run review of the restart protocol.

**Symptom.** If its partner failed just then, the partitions needed `FORCE`.

**Cause.** The failed copy was removed together with its drop, but a primary that has not logged the drop needs it as
evidence.

**Fix.** The copy stays until its leaf has been down for 3 s. The window remains if the drop itself comes later.

**Test.** `RestartTest.PartnerThatFailsDuringItsRemovalStaysEvidenceUntilItsDropIsLogged`.
