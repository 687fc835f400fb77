# Privileges differed from MySQL's

**Found by** the independent model-run test of connectors.

**Symptom.** A grant on `d%` added to a narrower one on `d`. `FOR UPDATE` needed only `SELECT`. Any privilege on a view showed
its definition. An administrator's `ALTER VIEW` made the view outlive its creator's privileges. `GRANT OPTION` on `my\_shop`
could not be passed on.

**Cause.** The checks were simpler than MySQL's.

**Fix.** They now follow MySQL 8.4, with which about 60 statements were compared. These differences remain:

- A definition needs no `SHOW VIEW`, which earlier manuals list as having no effect, so dump accounts can lack it.
- An account without `SUPER` can alter another's view, and becomes its definer. MySQL refuses that.
- `GRANT OPTION` on `d%` does not cover the narrower pattern `d1%`.

**Test.** In `AccountTest`: `MostSpecificGrantOnADatabaseApplies`, `ForUpdateNeedsAPrivilegeToChangeOrLockItsTables`,
`DefinitionOfAViewNeedsSelect`, `AlterViewByAnAdministratorKeepsTheDefiner` and `GrantOptionOnAPatternReachesNoOtherDatabase`.
