# A large or slow load ends the binary log (open)

**Found by** an independent model-run test of the binary log and the channels.

**Symptom.** `LOAD DATA` was acknowledged, but a reader without lag got error 1236 and none of its rows.
`SHOW BINARY LOG STATUS` then got that error too. With the default retention and `--memory-limit 512mb`, one file of 1 GB
sufficed.

**Cause,** from reading the code. `EmitEarlierRows` reads the leaves' logs again from the start of the job, and nothing retains
them or refuses the commit. `RESTORE` uses the same function.

**Test.** No test shows this bug yet.
