# SQLAlchemy and Alembic did not see GLOBAL indexes

**Found by** an independent model-run test of drivers, ORMs and dumps.

**Symptom.** Reflection omits them with the warning "Unknown schema content", and Alembic proposes to create them again.

**Cause.** `FormatIndex` printed the comment with `GLOBAL` before `KEY`, where SQLAlchemy's parser expects none.

**Fix.** The comment follows the parts of the key, as that of `LOCAL` does. The parser accepts both forms.

**Cost.** None.

**Test.** `test_global_index_is_reflected` in `tests/clients/test_sqlalchemy.py`.
