# A view with an unknown definer ran as the account that loaded it

**Found by** an independent model-run test of accounts and privileges.

**Symptom.** A dump was loaded by `root` before its accounts existed. A tenant's view then read a table on which the tenant lacked `SELECT`.

**Cause.** `ChooseDefiner` replaced an unknown definer with the current account, so that dumps of other servers work.

**Fix.** The view keeps the named definer, with note 1449, and fails until that account exists. The definer's host can match the host
pattern of an account with the same user name, so MySQL's `root@localhost` still finds `root@%`.

**Cost.** After a migration, views need the accounts of their definers.

**Test.** `PrivilegeTest.ViewKeepsADefinerThatDoesNotExistYet` and `DefinerMatchesTheHostPatternOfItsAccount` failed without the fix.
