# Rare expressions with operands of unrelated types differ from MySQL (open)

**Found by** the differential test, with the workloads `expressions` and `coercions` on 80 seeds as text and 80 prepared.

**Symptom.** Most differences of that run are [documented](../../../docs/guide/sql-types.md#where-mysql-is-inaccurate). One was a
[needless error](../fixed/sql/negated-unsigned-parameter.md). These others were reduced to cases:

| Expression | Twinleaf | MySQL |
|---|---|---|
| `MAKETIME(BIN(-1), 5, 1)` of a column | The hour is -1, as in MySQL for the text of 2^64 - 1 | The largest `TIME` |
| `GREATEST(text, datetime) BETWEEN decimal AND date`, with NULL as the lower bound and a value above the upper one | 0, as `<=` gives in both systems | NULL |
| `JSON_VALID` of a choice that returns NULL in place of a `SET` | NULL | 0 |
| `TIMESTAMP(date, x)` or `TIMEDIFF(number, x)`, where `x` chooses between a number and a date | Parses the text of `x` | Uses the type of the chosen operand |

**Cause.** MySQL's result depends on which accessor of an operand a function calls, which the [coercion table](../../design/coercion-table.md)
models with one rule for each such case. These have no rule. A new one would also change the stored values of indexes, views and generated columns.

[A `DATE` and a text column](../fixed/sql/date-compared-with-text-column.md) have no answer in MySQL that is independent of its plan.

**Tests.** The cases of `MIXED_OPERANDS` in `tests/differential/test_open_differences.py` are expected to fail.
