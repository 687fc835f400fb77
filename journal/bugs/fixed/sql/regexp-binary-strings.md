# Regular expressions corrupted binary strings

**Found by** the independent model-run review of the code against its libraries.

**Symptom.** `REGEXP_REPLACE` turned the byte FF into EFBFBD, and `REGEXP x'FF'` also matched FE.

**Cause.** All arguments were decoded as UTF-8.

**Fix.** Each byte is one latin1 character, and a mix of bytes and text is error 3995, as in MySQL.

**Test.** `tests/sql/answers/character_sets.test`.
