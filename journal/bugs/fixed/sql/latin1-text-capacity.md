# A latin1 TEXT column truncated values that fit

**Found by** the independent model-run test of values and writes.

**Symptom.** Of 65,000 characters with accents, `INSERT IGNORE` stored 54,613. Without `IGNORE` the error was 1406.

**Cause.** The capacity was compared with the size of the internal UTF-8.

**Fix.** A latin1 character counts as one byte.

**Test.** `tests/sql/answers/character_sets.test`.
