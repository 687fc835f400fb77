# Function calls ran for minutes and blocked other clients

**Found by** the independent model-run test of limits. The [audit of aborts](../../design/abort-audit.md) found more instances.

**Symptom.** Eight `JSON_CONTAINS` calls on arrays of 400 kB survived `KILL`, and blocked every statement over 2 KiB.
`JSON_SEARCH` and `FIND_IN_SET` ignored timeouts too. `FIELD`, a lookahead, a `CHECK` in a schema job and a new column's
default stalled the event loop.

**Cause.** A step on a compute or scan thread could not be interrupted. Jobs and the planner evaluated on the loop. A
comparison built the key of the longer text, and ICU counts a run such as `.*` as one step.

**Fix.** The loops of long functions poll a flag, which `KILL`, timeouts and `CANCEL SCHEMA JOB` set. On a scan thread
the poll also yields. A task that has run for 0.2 s no longer counts towards the eight compute threads, for up to 120
such tasks. Jobs use these threads, and the planner gives up on a long constant. `JSON_CONTAINS` and the character sets
of a pattern keep their limits (errors 3699 and 3700).

Within one match attempt, ICU polls only every 10,000 steps, and a repeated lookahead, as in `^(?:(?=[ac]*)a)*b`, scans the
whole text in each. Such patterns now read a long text in chunks, whose accessor polls and unwinds. The first version did so
for all patterns, and a comparison of 1,500 random calls with the old binary showed new errors 3699: ICU takes about twice
the steps in a chunked text. So that path has four times the limit. A large load also polls in its `SET` clause, checks and defaults.

The extra steps were attempts at positions where no match can start, and there `$*?` can loop until error 3699. A
callback now skips them. ICU also gave other results for some patterns with `\b`, `\B` or `\R` in a chunked text, so
those read it whole. Of 286,073 random patterns without them, none then differed in ICU between a whole text and chunks
of 8 units; 163 did before. `test_pattern_has_the_same_result_in_a_long_text` shows both.

**Open.** A repeated lookahead in a pattern with `\b`, `\B` or `\R` again polls only every 10,000 steps, as in the releases.
`test_timeout_ends_a_repeated_lookahead_before_a_word_boundary` is expected to fail.

By reading, a default that the repair after `FORCE` computes again does not poll. Nothing can cancel that repair anyway.

**Test.** `tests/cluster/limits/test_function_limits.py`.
