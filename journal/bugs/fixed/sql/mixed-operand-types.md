# Rare expressions with operands of unrelated types differed from MySQL

**Found by** the differential test, with and without `--prepared`, on 4 partitions:

```sh
python3 -m tests.differential.runner --mysql-port 3307 --twinleaf-ports 3306 \
  --workloads expressions coercions --first-seed 910000 --seeds 60
```

**Symptom.** Of 72,000 random expressions, 24 differed from MySQL 8.4 in their value or type and 32 in an error. On other seeds,
release 0.3.0 had [34 and 15](rare-differences.md). Each expression runs as text and prepared, and so can count twice.

**Causes.** All 56 were classified (model-labelled). The first guess, that MySQL chooses a comparison type for each item of a
list, was wrong. Twinleaf had seven separate mistakes, which explain 8 values and 3 errors.

| Expression | Mistake |
|---|---|
| Bytes `IN` a list with a `TIME` | The internal cast of the `TIME` to text had the default collation, which outranked that of the literals. `BETWEEN` and `CASE` now share the corrected cast. |
| `GREATEST` of equal decimals | It returned the first. MySQL returns the last, whose scale shows in JSON. |
| `CASE text WHEN time ... WHEN ?` | The text parameter was converted to a `TIME` before a comparison of texts. |
| `IF(c, number, ?)` in place of a date | The text parameter was converted to a number first. |
| A `YEAR` column and a date parameter | The date compared as the number YYYYMMDD. |
| A date or time parameter that `CASE` returns as text | It had six zeros after the seconds. The first fix also removed them where the parameter's derived type is text; the same run showed that MySQL keeps them there. |
| A date and an invalid text that is computed from a parameter | It got error 1525, as only a literal does in MySQL. |

The other 16 values and types are [MySQL's inaccuracies](../../../../docs/guide/sql-types.md#where-mysql-is-inaccurate), such as a
dropped sign or a year in 8 bits, or [documented formats](../../../../docs/guide/sql-types.md#formats-and-metadata). Of the other errors,
most are for a number or date in place of JSON in an operand that the result does not need. Twinleaf keeps reporting those
operands, and the manual says so. The rest are statements with two errors, and one conflict of collations.
Other seeds were not searched, and can be expected to show further rare differences.

**Test.** `tests/differential/test_mixed_operand_types.py`. Eight of its cases failed before the fix.
