# The scenario `leaf-old-disk-forced` failed by chance on a documented exception

**Found by** the scenario itself, which reported two errors on another partition in one run on a busy machine.

**Cause.** The scenario makes a pair unavailable, and kills an aggregator about a second later. In the recorded history, two transfers between that pair and a
healthy one were committing on that aggregator. Their healthy rows stayed locked until `FORCE`, and four reads of them got error 1213 after 5 s. That is the
[open bug](../../open/locks-after-pair-and-aggregator-loss.md) of a commit that loses a pair and its aggregator, which has its own expected-failure test.
The scenario has killed an aggregator since 739f4778, but did not declare that it can meet this case.

**Fix.** The scenario now excuses only the error of a locked row, only on the keys of a commit that involved the lost pair and lost its connection to the
killed aggregator, and only between that commit's start and the end of `FORCE`. A first version excused any error 1213 on those keys, as other scenarios
with both faults do; an independent model-run review judged that too loose. The product is unchanged.

**The excuse was withdrawn** after a further model-run review. These errors break promise 5, so the checker must not print `ok` for such a run. The same narrow rule now
only names the violation, `row locked by a lost commit`. The scenario's test expects it as the open bug, and fails on every other violation.

**Test.** `test_lost_commit_explains_only_its_locked_rows_until_its_decision` checks the rule.
