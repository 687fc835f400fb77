# A definition loses the character set of its literals (open)

**Found by** an independent model-run test of the newer SQL features.

**Symptom.** On a `latin1` connection, `AS (MD5(CONCAT(a, 'é')))` stores another hash than the same expression gives in a query, and
`VARBINARY(4) DEFAULT 'é'` stores C3A9 instead of E9.

**Cause.** A definition is stored and bound with `utf8mb4` literals, whatever the connection's character set is.

**Fix.** None was tried. Each literal needs an introducer, and the connection's collation must reach the node that builds the definition.

**Test.** `test_definition_keeps_latin1_literals` is expected to fail.
