# A latin1 ENUM or SET did not accept its own bytes

**Found by** an independent model-run test of applications and their files.

**Symptom.** A round trip through mydumper restored `'payé'` as `''`. A `BIT` column stored the UTF-8 bytes of `latin1` text.

**Cause.** Only the assignment to a string column converted between bytes and `latin1`.

**Fix.** The assignments to `ENUM`, `SET` and `BIT` do so too.

**Cost.** None is known.

**Test.** `tests/sql/answers/stored_values.test`.
