# A large write could commit after its user-level lock was lost

**Found by** reading the code, in the independent model-run test of the core. A scripted cluster confirmed it.

**Symptom.** An autocommit write of over 4 MiB succeeded although its aggregator had been declared down and its
`GET_LOCK` had passed on.

**Cause.** A shard keeps one token per link. While a worker encoded the large call, another lock holder's request
replaced it.

**Fix.** The token is sent again with the first part.

**Test.** `FencingTokenTest.LargeWriteKeepsItsTokenBesideAnotherHolder`.
