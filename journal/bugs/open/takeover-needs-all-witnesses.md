# A takeover needs all witnesses and a master (open)

**Found by** the author of the [fences of a takeover](../../design/fence-quorum.md).

**Symptom.** If a solo leaf and one witness fail together, the partner waits for that witness. If the master fails after the partner has
fenced a paused solo leaf, neither leaf serves until there is a master again.

**Cause.** A takeover with fewer fences could leave two primaries after one stale disk. The fenced leaf cannot know whether the failed master
has committed the takeover.

**Tests.** `WitnessLogTest.StaleCopyTakesOverAfterTheLossOfTheSoloLeafAndOneWitness` and
`RestartTest.FencedSoloLeafServesAfterTheLossOfTheMaster` are expected to fail.
