# Large commits on a nearly full disk stop a leaf (open)

**Found by** an independent model-run test of the fixes for full disks.

**Symptom.** Large commits made a flush fail with `ENOSPC`. The leaf exited, and failed again at each start. That happened in two
of two runs, once to both leaves of a pair, and also before those fixes. The data of the stopped leaves was not checked.

**Cause.** It is not confirmed. The free space is probably checked for each branch of a commit, instead of for the whole leaf.

**Test.** No test shows this bug yet.
