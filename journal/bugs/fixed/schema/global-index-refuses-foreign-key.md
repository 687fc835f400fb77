# A GLOBAL index prevented a foreign key to a reference or unsharded table

**Found by** an independent model-run test of snapshots and constraints.

**Symptom.** Error 1210, "cannot be LOCAL", although nothing was declared `LOCAL`. Some dumps of release 0.3.0 did not load.

**Cause.** `RequestLookupIndex()` recorded that the key needs no lookup index by declaring its index local, also a global one.

**Fix.** A global index is left as it is.

**Cost.** None.

**Test.** `LookupIndexTest.AGlobalIndexServesAKeyToAParentThatIsNotSharded`.
