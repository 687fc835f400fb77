# The user code of a write

## Problem
An autocommit `UPDATE` makes many allocations and copies of its row, and a checkout's rows are logged
twice. We expected a sizeable gain from removing those, and from compiler optimization across files.

## Measurement
One aggregator and one pair with 2 threads each on an otherwise idle 8-core AMD EPYC virtual machine.
`twinleaf-bench marketplace run --scale 4 --connections 512 --duration 10 --dashboard-rate 0 --processes 2`,
with the variants in turn and `verify` after each run. The machine has no hardware counters, and runs of one
binary differ by up to 25%, so a small change shows only in its share of `perf` samples.

A statement cost 49 µs, of which 19 were user code and 12 of those on the leaves. The guess was wrong:
`operator new` had 1.4% of a leaf thread's user samples and `memmove` 1.8%. Running writes had 23% in all, and
applying records 19%. No function had over 7%, and the largest search trees, so we suspect cache misses.

## Changes
Each row is its own code's share of the user samples, in one profile before and one after all three.

| Change | Before | After |
|---|---|---|
| A partition's metadata is a hash map instead of a B-tree of strings, and is sorted when listed | 6.3% | 4.1% |
| A leaf copies the strings of a call instead of encoding and decoding it again | 2.8% | 1.7% |
| Small fields are encoded on the stack: leaf | 2.0% | 1.8% |
| The same: aggregator | 3.5% | 2.1% |

That adds up to about 0.5 µs a statement, which the timings cannot resolve. Medians and ranges:

| Build | Runs | Statements/s, thousands | User µs | All µs |
|---|---|---|---|---|
| Before these changes | 6 | 79 (74-94) | 20.7 (16.9-22.9) | 47.9 (42.4-50.6) |
| After | 6 | 79 (77-82) | 19.3 (18.6-20.7) | 48.4 (47.5-50.0) |

A commit record that refers to its prepare record was not built. Logging a prepare has 2.4% of the
samples, and the copy that it would save is a part of `memmove`.

## Link-time and profile-guided optimization
GCC 12, on an earlier commit. The profile came from the measured workload itself, which favours it, and
covered the 215 files on its path, but not RocksDB. These two builds were linked by GNU ld instead of mold.

| Build | Runs | Statements/s, thousands | User µs | All µs |
|---|---|---|---|---|
| `-O2` | 7 | 81 (73-83) | 18.8 (17.5-22.1) | 48.7 (47.5-51.9) |
| With `-flto` | 7 | 79 (67-89) | 20.7 (18.3-24.5) | 48.6 (45.2-54.1) |
| With `-flto -fprofile-use` | 7 | 79 (77-91) | 18.9 (15.4-20.3) | 49.0 (43.5-49.7) |

Neither gained anything measurable, and the link took 46 s on 8 cores, so neither is used.
