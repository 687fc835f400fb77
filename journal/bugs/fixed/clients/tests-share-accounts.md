# Accounts of one test module changed the results of another

**Found by** `test_script_has_the_results_of_mysql[privilege_tables]`, which failed whenever the tests of drivers had run before it in the same worker.

**Cause.** All modules of a worker shared one cluster, and the assignment of modules to workers depends on timing. The drivers' accounts
matched the script's `GRANTEE LIKE '_u%'`. Other modules left accounts, databases and `log_bin = ON` behind in the same way.

**Fix.** Each module has its own cluster, so a test can see only what the fixed sequence of its own module has left.
