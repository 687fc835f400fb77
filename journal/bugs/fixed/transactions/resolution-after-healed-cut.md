# Prepared rows stayed locked for 13 s after a network cut had healed

**Found by** the independent model-run check of client histories.

**Symptom.** The transaction's aggregator had died while two pairs were cut off from each other.

**Cause.** The leaves never closed the links on which they resolve transactions, so those stayed in TCP's backoff.

**Fix.** A link with an unanswered query is closed after 2 to 4 s.

**Test.** `RestartTest.LeavesResolveATransactionAlthoughTheirLinksAreInBackoff`.
