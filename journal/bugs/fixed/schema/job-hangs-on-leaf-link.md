# A job never ended while two leaves could not reach each other

**Found by** an independent model-run test of background jobs.

**Symptom.** `CREATE UNIQUE INDEX` stayed at 50% while the link between leaves of different pairs was down, and rows did not expire.

**Cause.** A job thread needs a link to every other leaf. The master took over its batches only under a table lock.

**Fix.** After any error 1213 of a leaf, the master runs the rest of that slice itself, for jobs and for expiration.

**Cost.** For up to 2 s after such an error, the partition's rows pass through the master.

**Test.** `BackgroundWriterTest.AJobEndsWhileLeavesOfDifferentPairsAreSeparated`.
