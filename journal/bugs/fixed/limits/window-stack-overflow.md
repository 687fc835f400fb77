# One SELECT overflowed the stack

**Found by** the independent model-run test of the code against its libraries and the kernel.

**Symptom.** A chain of 27 common tables with 40 windows each ended the aggregator with SIGSEGV.

**Cause.** Only some operators checked the remaining stack.

**Fix.** The operator builder inserts a check at every 16th level, for the descent and for the consumers, whatever the
operators are.

**Test.** `test_chain_of_windows_does_not_overflow_the_stack`.
