# Some statements fail without a master (open)

**Found by** a model-run review of the promises against the manual.

**Symptom.** One leaf's failure stops its whole pair. An unknown name gets error 1213. While an allocator is lost, an
`AUTO_INCREMENT` column without a unique key of its own refuses new highest values.

**What is unavoidable.** All three, on a side without a majority of the voters. It cannot tell that majority's death
from a split in which the other side has a master.

| Part | What the other side may have done |
|---|---|
| The partner stops | Promoted the silent leaf, and acknowledged writes there |
| An unknown name | Created it |
| `AUTO_INCREMENT` | Generated the same value, which no key would detect |

**What is avoidable.** With a majority, an election ends all three within seconds, unless `auto_master_election` is off.
A node that dropped a copy or stored a counter then would have to exclude a promotion or a higher counter by an
aggregator that the operator has just made master. That takes the promises of a majority and a value committed in its own term,
which is the election that the operator has turned off.

**Tests.** `test_partner_serves_its_own_partitions_without_a_master`,
`test_unknown_table_is_reported_without_most_voters` and `test_explicit_value_without_unique_key_needs_no_master` are
expected to fail.
