# Heavy functions and large rows took an aggregator to 105% of its memory limit

**Found by** the fault checker on 240 nodes.

**Symptom.** `heavy-functions` and `heavy-large-rows` reached 102% and 105% of 128 MiB, but not when they ran alone.

**Cause.** The first guesses were an allocation that these statements do not count, and the size of the cluster. Neither held:
the large rows always added at most 67 MiB to the idle size, which is within their budget, and a new aggregator with 200 leaves reached
only 90%. The idle size was what had grown. The budget assumed 56 MiB for everything else, but earlier clients had filled the pool of
fiber stacks, which kept up to 1,024 stacks of 64 KiB. After 900 concurrent statements with nested calls, the idle size was 95 MiB,
and the same large rows reached 115%.

**Fix.** The pool holds at most a quarter of the budget, and no fewer than 256 stacks. Output buffers, cached plans, the cluster map
and fragmentation are outside the budget too, so an aggregator now measures its resident size every 100 ms, and takes from the budget
whatever does not fit beside it. With both changes, that sequence reaches 92%. They were not measured separately, nor on 240 nodes.

**Tests.** `test_aggregator_allows_for_what_earlier_clients_left_in_its_caches` and `MemoryOverheadTest`.
