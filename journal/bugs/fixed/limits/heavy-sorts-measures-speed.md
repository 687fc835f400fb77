# The scenario `heavy-sorts` had become a test of speed

**Found by** the scenario itself, which ended at its client's timeout of 120 s in 3 of 3 runs on an Intel Xeon.

**Cause.** Its eight `COUNT(DISTINCT ...)` over 10 million values used to get error 1041. They now spill, and all run on one aggregator thread.
On an AMD EPYC, one took 8.7 s, with 8.6 s of the aggregator's CPU time. Eight took 76.5 to 76.6 s each, with 80 s of CPU time. So none
starves or waits: they share the thread equally, and a processor that is 1.6 times slower reaches the timeout.

**Fix.** The scenario first runs the statement alone, with the former timeout. The eight clients then get twice the time that eight such
statements take in sequence, and at least the former timeout. A hang or a starved client still ends the scenario, and its checks of results,
gaps and memory are unchanged.

**That fix was withdrawn** after a model-run review. It let the product set its own limit: a statement that became 13 times slower would have raised the
timeout from 120 s to 32 minutes, and passed. The limit is 120 s again. A statement beyond it is the violation `slow statement`, which the test
expects as part of an [open bug](../../open/stalls-on-240-nodes.md), and one beyond a fixed 240 s fails the test.
