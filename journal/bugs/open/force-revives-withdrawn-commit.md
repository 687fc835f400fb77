# FORCE commits a transaction that got error 1213

**Found by** the independent model-run test of client histories.

**Symptom.** A leaf died with all prepare records of a transaction, and its failover took over 2 s, so the client got
1213. Later its partner was lost, and `REMOVE LEAF ... FORCE` committed 6 such transactions. Commit fbb7d93 has the bug
too.

**Cause,** from reading the code. Only the partner recorded that the votes were withdrawn. `RecoverBranches` takes the
votes of the forced copy as valid.

**Open.** No fix was tried. The withdrawal needs a record outside the pair before the client gets 1213.

**Test.** None yet.
