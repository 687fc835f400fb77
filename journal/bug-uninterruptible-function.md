# Function calls ran for minutes and blocked other clients

**Found by** the independent model-run test of limits. The [audit of aborts](abort-audit.md) found more instances.

**Symptom.** Eight `JSON_CONTAINS` calls on arrays of 400 kB survived `KILL`, and blocked every statement over 2 KiB.
`JSON_SEARCH` and `FIND_IN_SET` ignored timeouts too. `FIELD`, a lookahead, a `CHECK` in a schema job and a new column's
default stalled the event loop.

**Cause.** A step on a compute or scan thread could not be interrupted. Jobs and the planner evaluated on the loop. A
comparison built the key of the longer text, and ICU counts a run such as `.*` as one step.

**Fix.** The loops of long functions poll a flag, which `KILL`, timeouts and `CANCEL SCHEMA JOB` set. On a scan thread
the poll also yields. A task that has run for 0.2 s no longer counts towards the eight compute threads, for up to 120
such tasks. Jobs use these threads, and the planner gives up on a long constant. `JSON_CONTAINS` and the character sets
of a pattern keep their limits (errors 3699 and 3700).

**Open.** Within one match attempt, ICU polls every 10,000 steps. A repeated lookahead, as in `^(?:(?=[ac]*)a)*b`, can
scan the whole text in each, so on megabytes it ends tens of seconds late. Polling from a custom `UText` would slow
every match, and was not tried. By reading, two other evaluations do not poll: the `SET` clause of a large load, and a
default that the repair after `FORCE` computes again.

**Test.** `tests/cluster/test_function_limits.py`, where `test_timeout_ends_a_repeated_lookahead` is expected to fail.
