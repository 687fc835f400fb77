# One lost log object made a standby unpromotable

**Found by** an independent model-run test of backups, the log archive and standbys.

**Symptom.** If the source was lost before it had filled the gap, each `PROMOTE STANDBY` failed.

**Cause.** The master chose a point from the inventory alone. The other partitions advanced past the lost object, and nothing is
ever undone.

**Fix.** From cluster version 6, each round first reads the log of every partition. That marks a lost object, and the next round
chooses a point before it. A partition that needs a base copy reads the log after that copy; the first fix had omitted those.

**Cost.** A standby reads each object twice.

**Tests.** `StandbyTest.StaysPromotableBeforeALostObject` and
`StandbyTest.StaysPromotableBeforeALostObjectThatFollowsItsBaseCopy`.
