# A channel with the privilege did not compare definitions

**Found by** an independent model-run test of [the comparison of definitions](channel-ignores-source-definitions.md).

**Symptom.** A channel stored values in the wrong columns without an error, if the source had refused one connection at any earlier time, as with
"Too many connections". It also did so if a later `ANALYZE TABLE` or `GRANT` in the log named the table.

**Cause.** A failed query ended all comparisons until the channel reconnected. Any statement with the table's name counted as a change of it.

**Fix.** The channel reads the definitions again after 1 second, and doubles the delay up to 10 minutes. It ignores the statements that it does
not apply because they are local to the source.

**Cost.** An account that is limited to one connection gets a refused connection after each delay. The rows of a delay
[remain unchecked](../../open/channel-misses-differences-of-tables.md).

**Tests.** `test_definitions_are_read_after_a_failed_connection` and
`test_later_statement_that_keeps_the_definition_does_not_hide_a_difference`.
