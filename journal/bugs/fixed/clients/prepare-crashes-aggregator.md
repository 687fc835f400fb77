# Preparing a valid statement ended the aggregator

**Found by** the independent model-run test of clients.

**Symptom.** A last `?` in an unused common table caused SIGSEGV.

**Cause.** Only bound markers got a type, but readers used the parser's count.

**Fix.** The description has a type for every marker.

**Test.** `test_answer_equals_that_of_mysql` in `tests/differential/test_parameters.py`.
