# PROMOTE STANDBY failed with an error that had ended

**Found by** an independent model-run test of the log archive.

**Symptom.** After an outage of the storage, and during a round of over 20 s, the statement got error 1030 with the old failure.

**Cause.** The master removed the error only at the end of a round, and the statement gave up after 20 s of it.

**Fix.** The master removes the error once the tasks of a round have run for 5 s. The statement adds up the time in which it sees an
error, so long rounds that keep failing still end it.

**Cost.** None.

**Test.** `StandbyTest.LongRoundAfterAnOutageDoesNotFailThePromotion`.
