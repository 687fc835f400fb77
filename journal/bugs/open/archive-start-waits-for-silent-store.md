# Starting the log archive waits 81 s for a silent store (open)

**Found by** an independent model-run test of client libraries and connectors.

**Symptom.** With an endpoint that accepts connections and never answers, `SET GLOBAL log_archive` fails after 81 s instead of
20 s.

**Cause,** from reading the code. `SetLogArchive` calls `Initialize` without a deadline.

**Test.** No test shows this bug yet.
