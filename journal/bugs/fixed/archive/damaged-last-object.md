# One damaged old object stopped the archive

**Found by** an independent model-run test of the log archive.

**Symptom.** After one flipped byte in the last object of an ended stream, new primaries archived nothing, and restores that
did not need the object failed.

**Cause.** The inventory failed as a whole.

**Fix.** It uses the stream's previous object. The damaged object's records count as missing, so a primary archives them
again or a gap is listed.

**Cost.** If the damaged object is the archive's last, the archive ends a second earlier.

**Test.** `PointInTimeRestoreTest.DamagedLastObjectOfAnEndedStreamStopsNothingElse` failed without the fix.
