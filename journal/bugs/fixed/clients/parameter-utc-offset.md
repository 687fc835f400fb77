# A DATETIME parameter lost its UTC offset

**Found by** the independent model-run test of connectors.

**Symptom.** A parameter of libmysqlclient 8 with `+05:00` was stored five hours late.

**Cause.** The decoder ignored the last two of its 13 bytes.

**Fix.** Such a value becomes text with the offset.

**Test.** `DateTimeParameterTest.KeepsItsUtcOffset`.
