# Some statements take an aggregator past its memory limit (open)

**Found by** independent model-run tests of queries, crashes, full-text search, the log archive and the binary log.

**Symptom.** The figures are peaks of the resident size:

- An autocommit `SELECT` by key with 1,000 result rows of 1 MB: 1,016 MiB of 512.
- A correlated subquery that compares a value of 3 MB in 256 partitions: 1,165 MiB of 256.
- A `DELETE` of 260 parent rows of 800 KB: 250 MiB of 128.
- A `JSON_TABLE` with 2,000 columns of one value of 1 MB: 1.5 GiB of 256 MiB.
- 1,400 temporary tables with an `ENUM` of 15,000 members: 700 MiB of 256.
- A load or restore of a full-text index with a long primary key: 484 MiB of 256.
- A reader of the binary log at the update of a row of 50 MB: 730 MiB of 256.

**Cause,** from reading the code. These buffers are limited by counts or guessed factors. In the same order:

- `QueryBody::Run` holds 1,024 rows while the statement may restart.
- `BatchedCall::Lookups` copies the arguments for each partition.
- `Modification::Run` loads 256 parents.
- `JsonTableOperator::Run` charges only the parsed document.
- `EstimateMemory` counts 1 KiB for each column.
- `RunPipeline` and `RunStorer::AddRow` ignore that each word's entry repeats the primary key.
- `ChangeSource::Poll` does not charge the copies of a row.

**Test.**
`test_wide_json_table_keeps_the_aggregator_within_its_limit` in `tests/cluster/limits/test_memory_limit.py` is expected to fail. It covers only `JSON_TABLE`.
