# The scenario `leaf-old-disk-forced` failed by chance on a documented exception

**Found by** the scenario itself, which reported two errors on another partition in one run on a busy machine.

**Cause.** The scenario makes a pair unavailable, and kills an aggregator about a second later. In the recorded history, a transfer between that pair and a
healthy one was committing on that aggregator. Its healthy row stayed locked until `FORCE`, and two reads of the row got error 1213 after 5 s. That is the
[open bug](../../open/locks-after-pair-and-aggregator-loss.md) of a commit that loses a pair and its aggregator, which has its own expected-failure test.
The scenario has killed an aggregator since 739f4778, but did not declare that it can meet this case.

**Fix.** Like the other scenarios with both faults, it now excuses error 1213 on the keys of a commit that has an unknown outcome, ran on the killed aggregator
and involved the lost pair. An error on any other key of a healthy partition still fails it. The product is unchanged.
