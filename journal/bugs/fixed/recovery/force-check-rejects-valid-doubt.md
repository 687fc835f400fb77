# The fault checker took transactions in doubt for cut ones

**Found by** the scenario `force-split-commit`, which failed with "wrongly reported transaction" in 17 of 25 runs on a busy machine.

**Symptom.** `FORCE` listed a whole, acknowledged transfer as `in_doubt_committed`. The check expected every listed transfer to be cut.

**Cause.** The scenario kills both leaves of a pair, and the master detects their failures a few milliseconds apart. If it detects that
of the forced leaf first, it promotes the partner, and no leaf ever reports the position of that promotion. In nine runs, `FORCE`
reported `unverified_writes` in exactly the eight with that order. Four of those had a transfer whose only records were two prepare
records in the image.

`FORCE` has no evidence to decide such a transfer. A successor can refuse a vote before the map learns that it has started, its disk is
not available, and an abort for a missing vote leaves no withdrawal. So the report is right, and the check was wrong.

**Fix.** The check now verifies each outcome. A transfer that is listed as `in_doubt_committed` must be whole, and must have a row in a
partition that the report names under `unverified_writes`. That finding in turn needs events which show that the master declared the
forced leaf down while its partner counted as up; this was not checked before. Any other listed transfer must be cut, as before.

**Test.** Both forced scenarios passed 12 of 12 runs, three at a time on a busy machine.
