# A cut-off aggregator accepts a dropped account (open)

**Found by** a model-run review of accounts, and confirmed by the independent test of limits.

**Symptom.** An aggregator that reaches no other node accepts the login for as long as it is cut off. The session gets
no rows, and [no definitions](bug-stale-schema-listing.md).

**Cause.** A successful login reads only the local catalog, so that logins need no master.

**Open.** A time bound would lock every account out of an aggregator that has lost most voters, including the operator
who must force an election. Not attempted.

**Test.** `test_cut_off_aggregator_refuses_a_dropped_account` is expected to fail.
