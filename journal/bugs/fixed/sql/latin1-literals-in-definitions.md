# A definition lost the character set of its literals

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** On a `latin1` connection, `AS (MD5(CONCAT(a, 'é')))` stored another hash than the same expression gave in a query, and
`VARBINARY(4) DEFAULT 'é'` stored C3A9 instead of E9. `_latin1'é'` was decoded twice.

**Cause.** A definition is stored as text, and bound with `utf8mb4` literals whatever the connection's character set was.

**Fix.** The aggregator gives each literal of a default, a generated column, a check or an index the introducer `_latin1`, as MySQL does. A
non-ASCII literal is stored in hexadecimal, which earlier releases read too. Existing definitions keep their meaning.

**Cost.** None is known.

**Test.** `test_definition_keeps_latin1_literals`.
