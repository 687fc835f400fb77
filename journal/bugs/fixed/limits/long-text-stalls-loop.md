# Long texts stalled an aggregator before their statement ran

**Found by** the independent model-run tests of limits and of connectors.

**Symptom.** Other clients waited for 1 to 4 s beside eight `INSERT`s of 4 MB with `/*+` in their data, 60 uses of a
variable of 30 MB, or `SHOW TABLES LIKE` with 30 MB. A chain of 60,000 named windows occupied a compute thread.

**Cause.** The search for hints ran on the loop. The planner counted no work for the others.

**Fix.** A long text is searched on a compute thread. Variables and window names count as planning work. The pattern of
`SHOW` has at most 65,535 bytes.

**Test.** `test_long_statement_is_searched_for_hints_outside_the_event_loop`,
`test_long_chain_of_named_windows_is_refused` and `test_long_pattern_of_show_is_refused`. The variable has none; its
stall fell from 0.8 to 0.02 s.
