# Only aggregators observed a leaf that was cut off from them

**Found by** the fault scenario `leaf-old-disk-forced` on 6 aggregators and 6 leaves, in one of three runs.

**Symptom.** A running leaf was cut off from all aggregators, and its partner died. The master declared both down, and
never dropped the partner's copies, as it does if an observer reaches the leaf.

**Cause.** The observers are the next nodes by id, and ids are random. In the failed run all were aggregators, as they
are in about one of eight such clusters.

**Fix.** Another leaf takes the place of a silent partner among the observers.

**Test.** `FailureDetectorTest.AnotherLeafObservesALeafWithoutItsPartner`. The scenario is unchanged.
