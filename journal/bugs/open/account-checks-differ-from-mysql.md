# Some checks of accounts are missing (open)

**Found by** reviews of the fixes of privileges, and an independent model-run test of privileges and TLS.

| Symptom | Cause, from reading the code |
|---|---|
| The promotion of a standby gives an account the privileges of the standby's own account that has its role's name | A role is stored as a name, and `AdoptSourceCatalog` cannot read accounts |
| An account without `SUPER` that loads a dump becomes the definer of its views. MySQL refuses them | Release 0.4.0 accepted such dumps |
| `CREATE USER root@localhost` hides the last administrator from every login over loopback | `HasAdministrator` ignores the accounts that a login prefers. A refusal would break scripts that grant the privileges next |
| A restored materialized view reports `root@%` as its definer | It has no other way to be exempt from the checks of a definer that may not exist |
| A view without tables works although its definer does not exist | Like a restored view, it has no sources |

**Tests.** These are expected to fail: `test_new_account_does_not_hide_the_last_administrator`,
`test_restored_materialized_view_keeps_its_definer` and `test_view_without_tables_needs_its_definer`.
