# A leaf failed and recovered once a second

**Found by** the independent model-run test of the core.

**Symptom.** A leaf whose disk writes took 1 s failed 39 times in 40 s, and its pair's writes were blocked 73% of the time.

**Cause.** Each finished write ended the stall, so the leaf was readmitted at once. Each failure also restarted the timers of the rule for
slow disks.

**Fix.** A running leaf that fails within 3 s of its recovery must be free of faults for 2 s. That time doubles with each such
failure, up to 256 s, and does not apply while the leaf is needed.

**Cost.** The pair has one copy for that time.

**Test.** `FailureDetectionTest.LeafThatStallsAgainAndAgainStaysDownLongerEachTime`.
