# Some statements take an aggregator past its memory limit (open)

**Found by** independent model-run tests of full-text search, the log archive and the binary log.

**Symptom.** The figures are peaks of the resident size:

- A load or restore of a full-text index with a long primary key: 484 MiB of 256.
- A reader of the binary log at the update of a row of 50 MB: 730 MiB of 256.

**Cause,** from reading the code. These buffers are limited by counts or guessed factors. In the same order:

- `RunPipeline` and `RunStorer::AddRow` ignore that each word's entry repeats the primary key.
- `ChangeSource::Poll` does not charge the copies of a row.

**Test.** No test shows this bug yet.
