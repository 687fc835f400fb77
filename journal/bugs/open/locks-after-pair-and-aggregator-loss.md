# Rows stay locked if a commit loses a pair and its aggregator (open)

**Found by** a model-run review of the promises against the manual.

**Symptom.** The transaction's rows on healthy pairs stay locked until the lost pair returns.

**Cause.** A transaction is committed once all participants have prepared.

**Why the survivors cannot decide.** Let A survive, and B and the aggregator fail. In one run, both vote, and the client gets
OK just before the failures. In another, B refuses, and the client gets error 1213. A and every other surviving node have
received the same messages in both. So an abort loses an acknowledged write in the first, and a commit applies a refused
one in the second. A timeout changes nothing about that.

**What would avoid it.** A surviving node must learn the decision before the client does. Storing it on a majority of the
voters adds a round and a sync to every commit of several partitions, and stops all of them without that majority, which
breaks promise 6. Storing it on every participant adds the same round, and only moves the doubt: A cannot tell a lost
B from one that is cut off, has the decision, and has shown it to readers. B would have to hide it for a third round. Neither was attempted.

**Reads of those rows** must fail as well: the old value is stale in the first run, and the new one was refused in the second. Not even the
keys that the transaction has only locked can be freed: a late vote of B could order it after the transaction that takes them.

**Independent check of the argument,** by a model-run review by someone who did not write it. It holds for a commit in one round: the
survivors cannot decide, and cannot serve those rows. It does not show that no safe protocol exists. The prepare record could say that
the decision will be stored on a majority of the voters, and a coordinator without that majority could use the present commit. That keeps
promise 6, and leaves this bug only to commits without a quorum. It costs a round and a sync on the voters for every commit in several
pairs, and makes five nodes the limit of their rate. It is not built.

**Tests.** `test_healthy_pair_frees_the_rows_of_a_commit_that_lost_its_aggregator` and
`WithdrawalTest.SurvivorFreesItsRowsIfTheAnchorIsLostAfterCountingItsVote` are expected to fail.
