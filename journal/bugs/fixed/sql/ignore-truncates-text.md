# IGNORE dropped all text after a character that the column lacks

**Found by** the independent model-run test of values and writes.

**Symptom.** An emoji in a utf8mb3 column cut the text off, and the latin1 keys `Łukasz` and `Şule` both became `''`.

**Cause.** The assignment kept only the representable prefix, which MySQL does only for malformed bytes.

**Fix.** A valid character becomes `?`, and the text continues. A unit test had expected the truncation.

**Test.** `tests/sql/answers/character_sets.test`.
