# SQLAlchemy and Alembic do not see GLOBAL indexes (open)

**Found by** an independent model-run test of drivers, ORMs and dumps.

**Symptom.** Reflection omits them with the warning "Unknown schema content", and Alembic proposes to create them again.

**Cause,** from reading the code. `FormatIndex` prints the comment with `GLOBAL` before `KEY`, where SQLAlchemy's parser expects
none.

**Test.** `test_global_index_is_reflected` in `tests/clients/test_sqlalchemy.py` is expected to fail.
