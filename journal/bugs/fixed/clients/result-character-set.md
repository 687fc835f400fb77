# A value that was read and written back was corrupted

**Found by** the independent model-run test of clients and connectors.

**Symptom.** `Zoë` became `ZoÃ«`, for JSON on a latin1 connection and for a latin1 column on a binary one.

**Cause.** Both were sent as UTF-8, and read as latin1.

**Fix.** JSON is converted like text, and a binary connection gets the column's own encoding.

**Test.** `CharacterSetTest.ResultsHaveTheEncodingThatTheClientSends`.
