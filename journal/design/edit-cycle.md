# A short edit cycle, and checked documents

## Problem

`make test` installed packages and ran every suite, which takes about seven minutes on 32 cores. Tests that needed root or
MySQL were skipped silently, also in CI. Eleven expected failures gave prose instead of their journal entry, and nothing
checked the links between several hundred documents.

## Decision

`make test-fast` builds everything and runs only CTest: the unit tests, the SQL scripts and the simulations. With a warm
build, CTest took 22 and 24 s in two runs on 32 idle cores. The target builds all test programs on purpose. Building only
the affected targets once left a unit test that did not compile.

Under the address sanitizer, the three processes of the aggregator simulations took 160 to 245 s while most cores were idle.
They are now divided among ten processes.

`scripts/check_documents.py` parses the Markdown with a library, checks links and anchors, and requires each expected
failure to name a listed open bug. It also generates the journal's index.

## Compile time

A change of a widely included header costs about 45 minutes of CPU time. These options were each tried once on four typical
files, on a loaded machine. None was adopted.

| Option | CPU time saved | Verdict |
|---|---|---|
| `-O1 -g0` | 9 to 16% | The first guess was that optimization dominates. About three quarters of Clang's time is in the front end |
| `-O0 -g0` | 7 to 20% | No better than `-O1`, and the simulations would be slow |
| One precompiled header of the standard library, Abseil, fmt and Protobuf | 9 to 28% | It hides missing includes, and GCC rejected it in targets with other flags |
| `--param ggc-min-heapsize=2000000` | 2 to 23% | Up to 2 GB for each compiler process is too much for a default |

Unity batches of eight files came later, and were adopted. The includes of a typical file are 143,000 lines and take 70% of its time, and a batch
parses them once. The two programs alone took 81 CPU minutes as single files, and everything, with all test programs, takes 44 to 47 as batches
(one run and two runs, on 32 and 24 cores). About 130 names with internal linkage had to become unique. They are now unique in each whole library, and not
only in today's batches, because a new file shifts the batches. Functions that kept equal names have parameters of unrelated types, so no call changed its overload.

Some files stay alone: generated Protobuf code, four files whose names collide with `using enum FunctionId`, the files that the tests' later release
replaces, and those that define macros or `operator new`.

The one table of error codes has a cost here: a new code recompiles almost everything.

## The CI's time

With unity batches, and with the linters beside the cluster tests, one run of `.ci/run` took 33 minutes on 32 idle cores, with an empty compiler cache and the
Debian packages installed. Release 0.4.1 took 35 minutes, with fewer tests. **The target of 25 minutes is missed.**

| Stage | Minutes |
|---|---|
| The build and CTest | 2.4 |
| The cluster tests | 8.6 |
| The fault scenarios wait for the linters | 7.1 |
| The fault scenarios | 5.3 |
| The sanitizers' builds and tests | 9.7 |

clang-tidy takes about 290 CPU minutes on single files, six times as much as the build, so the idle cores of the cluster tests do not suffice. Running it on the batches
was not tried. That would need a cheaper pass over single files too, for missing includes and for the checks that see only the main file.

## The restructuring's effect on speed

The marketplace in memory ran alternately with release 0.3.0 on an idle machine. Cells are thousands of statements/s.

| Commit | Healthy, 0.3.0 | Healthy | One leaf down, 0.3.0 | One leaf down |
|---|---|---|---|---|
| bd853aa, with typed records and the divided engine | 193, 183, 164 | 192, 181, 170 | 210, 197, 176 | 190, 186, 170 |
| 739f477, also with log witnesses | 179, 175, 185, 164 | 163, 181, 164, 174 | 180, 186, 186, 177 | 174, 188, 168, 172 |
| 69550dd, also with a faster codec | 199, 190, 189, 165, 193 | 212, 181, 186, 164, 189 | 189, 197, 207, 182, 198 | 214, 205, 190, 170, 187 |

The ranges overlap, but every median is 1 to 6% below that of 0.3.0, so a small loss is likely.
