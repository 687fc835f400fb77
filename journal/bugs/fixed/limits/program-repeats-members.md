# A program repeated an ENUM's members for each reference

**Found by** the independent model-run test of connectors.

**Symptom.** An `IN` list of 4,000 rows on an `ENUM` of 1,500 members took an aggregator to 537 of 128 MiB, and got
error 1041.

**Cause.** Each column reference encoded its whole type, and each use of a view's column its literals.

**Fix.** A program encodes such a type, or a long constant, once.

**Test.** `test_program_holds_members_and_long_constants_once`.
