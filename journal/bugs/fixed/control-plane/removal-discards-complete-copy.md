# A leaf that restarted during REMOVE LEAF lost its copies too early

**Found by** an independent model-run test of client histories under faults.

**Symptom.** During `REMOVE LEAF 'a', 'b'`, leaf b was down for 4 s, and leaf a was then lost. Leaf b was refused when it returned, and `FORCE` continued
from the empty new copies. It lost 9,975 of 20,000 rows that both leaves had stored.

**Cause.** The master dropped the stale copies of a leaf that was being removed as soon as it had been down for 3 s, although one other copy remained.

**Fix.** Those copies stay in the map until the rebuilds that replace them have ended. So a lost leaf now leaves `SHOW LEAVES` only then.

**Test.** `OperationsTest.LeafThatCrashesDuringItsRemovalCanStillTakeOver` failed without the fix.
