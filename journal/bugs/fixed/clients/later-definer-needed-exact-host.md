# A definer that was created after its view needed exactly the view's host

**Found by** an independent model-run review of the fix for [unknown definers](unknown-definer-became-loader.md). No release had this bug.

**Symptom.** A view with `DEFINER = x@localhost` gave 1449 although `x@'%'` had been created afterwards. MySQL accepts it.

**Cause.** Only `CREATE VIEW` matched the host with the patterns of the accounts.

**Fix.** Reading, locking and altering a view match it too.

**Cost.** As in MySQL, a view whose definer is dropped runs as another account with the same user name, if its host pattern matches.
`CURRENT_USER()` in such a view still has the stored host, whereas MySQL returns the account's.

**Test.** `PrivilegeTest.DefinerMatchesTheHostPatternOfALaterAccount`.
