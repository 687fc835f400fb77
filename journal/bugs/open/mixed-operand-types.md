# Rare expressions with operands of unrelated types differ from MySQL (open)

**Found by** the differential test, with and without `--prepared`, on 4 partitions:

```sh
python3 -m tests.differential.runner --mysql-port 3307 --twinleaf-ports 3306 \
  --workloads expressions coercions --first-seed 910000 --seeds 60
```

**Symptom.** Of 72,000 random expressions, 24 differed from MySQL 8.4 in their value or type and 32 in an error. On other seeds,
release 0.3.0 had [34 and 15](../fixed/sql/rare-differences.md). Each expression runs as text and prepared, and so can count twice.

| Operands | Expressions | Other value or type | Other error | Error 1235 |
|---|---|---|---|---|
| Of the expected types | 36,000 | 8 | 0 | 6 |
| 30% of any type | 36,000 | 16 | 32 | Not counted |

Seven of the first 8 are [inaccuracies of MySQL](../../../docs/guide/sql-types.md#where-mysql-is-inaccurate). In the eighth,
`GREATEST(?, decimal_column)` gives `1.5` in JSON instead of `1.50`. Some of the other 16 are such inaccuracies too, and not all
were reduced. Twinleaf is wrong at least in these:

- `_binary'a\0' IN (_binary'a', integer_column, TIME'-01:30:00')` is true. A simple `CASE` with a parameter among values of
  unrelated types can choose another branch.
- A JSON function of a number or date gets error 3146 even if its result is not needed, as in `MAKE_SET(2, JSON_TYPE(n), 'a')`.
  Most of the different errors are of this kind.

**Cause.** Not confirmed. MySQL appears to choose a comparison type for each item of such a list, and to check the type of a JSON
operand only when it evaluates the call. [Refusing such mixes](../fixed/sql/refused-operand-mixes.md) broke too many statements.

**Test.** `test_mixed_operand_types_get_the_answer_of_mysql` is expected to fail.
