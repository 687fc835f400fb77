# Row expiration can resume before a dump is loaded (open)

**Found by** a review of the pause of row expiration during loads; these cases were not run.

**Symptom.** Expiration can delete parents before the children that restrict them arrive:

- No connection loads for over 30 s.
- The loader's aggregator cannot reach the master when the pause begins.
- The foreign keys are added after all data, the connection that created the tables has closed, and the others change no
  definition.

**Cause,** from reading the code. The pause is inferred from open connections with `foreign_key_checks = 0`, and ends 30 s after
the last of them.

**Test.** No test shows this bug yet.
