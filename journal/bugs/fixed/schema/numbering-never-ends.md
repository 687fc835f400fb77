# Adding an AUTO_INCREMENT column never ended after a key update

**Found by** the independent model-run test of schema changes and loads.

**Symptom.** The job repeated its validation until it was cancelled.

**Cause.** An update moved an unnumbered row behind the job's cursor. The resulting error 1213 was taken for a transient
one.

**Fix.** An update that moves such a row numbers it, and a task's own failure is final.

**Test.** `UnfinishedChangeTest.ARowThatMovesBehindTheJobGetsItsNewColumns`.
`ConcurrentWriteTest.HasTheEffectOfThePublishedDefinitionOrFails`.
