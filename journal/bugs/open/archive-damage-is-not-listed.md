# A missing object in the middle of the archive is not listed as a gap (open)

**Found by** a review of the fixes of the log archive.

**Symptom.** If an object in the middle of a stream is lost or damaged, a restore that needs it fails with error 1877.
`SHOW LOG ARCHIVE` still lists one range, and no base copy is renewed before the daily renewal. Damage of the four bytes of the
format version in a stream's last object stops the archive.

**Cause,** from reading the code. The inventory reads only the last object of each stream, and no reader records a missing
object as a gap. A damaged format version looks like that of a later release.

**Test.** No test shows this bug yet.
