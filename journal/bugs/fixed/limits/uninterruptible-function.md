# Function calls ran for minutes and blocked other clients

**Found by** the independent model-run test of limits. The [audit of aborts](../../../design/abort-audit.md) found more instances.

**Symptom.** Eight `JSON_CONTAINS` calls on arrays of 400 kB survived `KILL`, and blocked every statement over 2 KiB.
`JSON_SEARCH` and `FIND_IN_SET` ignored timeouts too. `FIELD`, a lookahead, a `CHECK` in a schema job and a new column's
default stalled the event loop.

**Cause.** A step on a compute or scan thread could not be interrupted. Jobs and the planner evaluated on the loop. A
comparison built the key of the longer text, and ICU counts a run such as `.*` as one step.

**Fix.** The loops of long functions poll a flag, which `KILL`, timeouts and `CANCEL SCHEMA JOB` set. On a scan thread
the poll also yields. A task that has run for 0.2 s no longer counts towards the eight compute threads, for up to 120
such tasks. Jobs use these threads, and the planner gives up on a long constant. `JSON_CONTAINS` and the character sets
of a pattern keep their limits (errors 3699 and 3700).

A large load also polls in its `SET` clause, checks and defaults.

Within one match attempt, ICU polls only every 10,000 steps, and a repeated lookahead, as in `^(?:(?=[ac]*)a)*b`, scans the
whole text in each. For a text of over 4,096 units, the callback now sets ICU's step counter to 1, so it runs after every step. That
counter is private, so a release of ICU without it would not compile. [The limit of steps](regex-lost-step-margin.md) is that of 0.4.0.

**Failed attempt.** The matcher first read a long text in chunks, whose accessor polled and unwound. But ICU matches such a text with
separate code. That took about twice the steps, and gave other results for 163 of 286,073 random patterns. Patterns with `\b`, `\B`
or `\R` therefore had to read the text whole, and stayed uninterruptible. `test_pattern_has_the_same_result_in_a_long_text` has two such cases.

By reading, a default that the repair after `FORCE` computes again does not poll. Nothing can cancel that repair anyway.

**Test.** `tests/cluster/limits/test_function_limits.py`.
