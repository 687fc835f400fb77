"""Generates random queries and writes whose results do not depend on the plan."""

import random
import re
from collections.abc import Sequence
from dataclasses import dataclass

from tests.differential.expressions import CHOICES, NUMBER_KINDS, ExpressionGenerator, Operand
from tests.differential.outcome import Statement
from tests.differential.schema import Table

MAX_ROW_ID = 40


@dataclass(frozen=True)
class Source:
    """A FROM clause, and the columns that identify its rows."""

    sql: str
    columns: list[Operand]
    row_ids: list[str]


class QueryGenerator:
    def __init__(self, generator: random.Random, tables: Sequence[Table]):
        self._random = generator
        self._tables = tables
        self._alias_count = 0

    def generate_query(self) -> Statement:
        self._alias_count = 0
        generators = [
            self._generate_scan,
            self._generate_grouping,
            self._generate_distinct,
            self._generate_set_operation,
            self._generate_window,
        ]
        return self._random.choices(generators, weights=[8, 6, 2, 2, 2])[0]()

    def generate_write(self, table: Table) -> Statement:
        columns = table.get_operands()
        ids = self._random.sample(range(MAX_ROW_ID), self._random.randint(1, 3))
        rows = table.generate_rows(self._random, ids)
        target = self._random.choice(table.columns)
        assignments = [f"{target.name} = {target.generate_value(self._random)}"]
        if self._chance(0.4):
            assignments.append(
                self._random.choice(["c0 = (c0 + id) % 7", "c1 = LEFT(CONCAT(id, c1), 4)"])
            )
        changes = ", ".join(assignments)
        condition = self._generate_condition(columns, allows_subquery=False)
        limit = f" ORDER BY {self._choose(columns).sql}, id LIMIT {self._random.randint(1, 4)}"
        others = [other for other in self._tables if other is not table]
        other = self._random.choice(others).name
        old_id = self._random.randrange(MAX_ROW_ID)
        statements = [
            f"INSERT INTO {table.name} VALUES {rows}",
            f"INSERT IGNORE INTO {table.name} VALUES {rows}",
            f"INSERT INTO {table.name} VALUES {rows} ON DUPLICATE KEY UPDATE {changes}",
            f"REPLACE INTO {table.name} VALUES {rows}",
            f"UPDATE {table.name} SET {changes} WHERE {condition}",
            f"UPDATE {table.name} SET {changes} WHERE {condition}{limit}",
            f"UPDATE {table.name} SET id = {ids[0]} WHERE id = {old_id}",
            f"UPDATE {table.name} a JOIN {other} b ON a.id = b.id "
            "SET a.c0 = IFNULL(b.c0, 1) WHERE b.id < 9",
            f"DELETE FROM {table.name} WHERE {condition}{limit}",
            f"DELETE FROM {table.name} "
            f"WHERE id IN (SELECT c0 FROM {other} WHERE id < {ids[0] // 4})",
        ]
        return Statement(self._random.choice(statements))

    def _chance(self, probability: float) -> bool:
        return self._random.random() < probability

    def _choose(self, columns: Sequence[Operand], kinds: Sequence[str] = ()) -> Operand:
        return self._random.choice(
            [column for column in columns if not kinds or column.kind in kinds]
        )

    def _generate_value(self, columns: Sequence[Operand], kinds: Sequence[str] = ()) -> Operand:
        column = self._choose(columns, kinds)
        if self._chance(0.75):
            return column
        return Operand(
            ExpressionGenerator(self._random, columns).generate(column.kind, 1), column.kind
        )

    def _generate_table_source(self) -> Source:
        table = self._random.choice(self._tables)
        self._alias_count += 1
        alias = f"a{self._alias_count}"
        sql = table.name
        if self._chance(0.12):
            condition = self._generate_condition(table.get_operands(), allows_subquery=False)
            limit = self._random.choice(["", " ORDER BY id DESC LIMIT 7"])
            sql = f"(SELECT * FROM {sql} WHERE {condition}{limit})"
        return Source(f"{sql} {alias}", table.get_operands(alias), [f"{alias}.id"])

    def _generate_equality(self, left: Sequence[Operand], right: Sequence[Operand]) -> str:
        first = self._choose(left, [column.kind for column in right])
        kinds = NUMBER_KINDS if first.kind in NUMBER_KINDS else [first.kind]
        relation = self._random.choice(["=", "=", "=", "=", "<=>", "<"])
        return f"{first.sql} {relation} {self._choose(right, kinds).sql}"

    def _generate_source(self, max_joins: int = 2) -> Source:
        source = self._generate_table_source()
        for _ in range(self._random.choice([0, 0, 1, max_joins])):
            right = self._generate_table_source()
            columns = source.columns + right.columns
            condition = self._generate_equality(source.columns, right.columns)
            if self._chance(0.3):
                condition += f" AND {self._generate_condition(columns, allows_subquery=False)}"
            join = self._random.choice(["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"])
            source = Source(
                f"{source.sql} {join} {right.sql} ON {condition}",
                columns,
                source.row_ids + right.row_ids,
            )
        return source

    def _generate_key_condition(self, columns: Sequence[Operand]) -> str:
        """Returns a condition that can route a statement or bound a scan."""
        column = self._choose(columns)
        leaves = ExpressionGenerator(self._random, [])

        def generate_bound() -> str:
            if column.kind in NUMBER_KINDS:
                literal = leaves.generate_leaf(self._random.choice([column.kind, *NUMBER_KINDS]))
                return f"'{literal}'" if literal != "NULL" and self._chance(0.15) else literal
            # MySQL rounds a fractional second for an index lookup, but not for a scan.
            literal = re.sub(r"\.\d+'", "'", leaves.generate_leaf(column.kind))
            return literal[literal.find("'") :] if "'" in literal and self._chance(0.5) else literal

        conditions = [
            f"{self._random.choice(CHOICES['relation'])} {generate_bound()}",
            f"= {generate_bound()}",
            f"IN ({generate_bound()}, {generate_bound()}, {generate_bound()})",
            f"BETWEEN {generate_bound()} AND {generate_bound()}",
            f"LIKE {self._random.choice(CHOICES['pattern'])}"
            if column.kind == "text"
            else "IS NULL",
        ]
        if column.kind == "time":
            del conditions[2]  # Twinleaf refuses lists of TIME values of mixed precision.
        return f"{column.sql} {self._random.choice(conditions)}"

    def _generate_subquery_tail(self, outer: Sequence[Operand], inner: Source) -> str:
        conditions = ["TRUE"]
        if self._chance(0.6):
            conditions.append(self._generate_equality(inner.columns, outer))
        if self._chance(0.5):
            conditions.append(self._generate_condition(inner.columns, allows_subquery=False))
        return f"FROM {inner.sql} WHERE {' AND '.join(conditions)}"

    def _generate_subquery_condition(self, columns: Sequence[Operand]) -> str:
        inner = self._generate_table_source()
        tail = self._generate_subquery_tail(columns, inner)
        item = self._choose(inner.columns, [column.kind for column in columns])
        operand = self._choose(columns, [item.kind]).sql
        negation = self._random.choice(CHOICES["not"])
        relation = self._random.choice(["=", "<", ">=", "<>"])
        quantifier = self._random.choice(["ANY", "ALL"])
        conditions = [
            f"{negation} EXISTS (SELECT 1 {tail})",
            f"{operand} {negation} IN (SELECT {item.sql} {tail})",
            f"{operand} {relation} {quantifier} (SELECT {item.sql} {tail})",
            f"{operand} {relation} (SELECT MAX({item.sql}) {tail})",
        ]
        return f"({self._random.choice(conditions)})"

    def _generate_condition(self, columns: Sequence[Operand], allows_subquery: bool = True) -> str:
        choice = self._random.random()
        if choice < 0.25:
            left, right = (self._generate_condition(columns, allows_subquery) for _ in range(2))
            return f"({left} {self._random.choice(['AND', 'OR'])} {right})"
        if choice < 0.4 and allows_subquery:
            return self._generate_subquery_condition(columns)
        if choice < 0.75:
            return self._generate_key_condition(columns)
        return ExpressionGenerator(self._random, columns).generate("boolean", 2)

    def _generate_from(self, source: Source) -> str:
        condition = (
            f" WHERE {self._generate_condition(source.columns)}" if self._chance(0.7) else ""
        )
        return f"FROM {source.sql}{condition}"

    def _format_order(self, keys: Sequence[object]) -> str:
        return "ORDER BY " + ", ".join(f"{key}{self._random.choice(['', ' DESC'])}" for key in keys)

    def _finish(self, sql: str, total_order: Sequence[object], folds_text: bool) -> Statement:
        if not total_order or self._chance(0.4):
            return Statement(sql, folds_text=folds_text)
        limit = self._random.choice(["", " LIMIT 1", " LIMIT 5", " LIMIT 3 OFFSET 2"])
        return Statement(f"{sql} {self._format_order(total_order)}{limit}", True, folds_text)

    def _generate_scan(self) -> Statement:
        source = self._generate_source()
        items = [
            self._generate_value(source.columns).sql for _ in range(self._random.randint(1, 3))
        ]
        if self._chance(0.15):
            inner = self._generate_table_source()
            aggregate = self._random.choice(["COUNT(*)", f"SUM({inner.row_ids[0]})"])
            items.append(
                f"(SELECT {aggregate} {self._generate_subquery_tail(source.columns, inner)})"
            )
        if self._chance(0.1):
            items.append(self._generate_subquery_condition(source.columns))
        order = [self._choose(source.columns).sql for _ in range(self._random.randrange(3))]
        sql = f"SELECT {', '.join(items)} {self._generate_from(source)}"
        return self._finish(sql, order + source.row_ids, folds_text=False)

    def _generate_aggregate(self, columns: Sequence[Operand]) -> str:
        value = self._generate_value(columns).sql
        number = self._generate_value(columns, NUMBER_KINDS).sql
        integer = self._choose(columns, ["integer"]).sql
        distinct = self._random.choice(["", "", "DISTINCT "])
        other = self._random.choice(["BIT_OR", "BIT_XOR", "BIT_AND", "VAR_POP", "STDDEV_SAMP"])
        aggregates = [
            "COUNT(*)",
            f"COUNT({distinct}{value})",
            f"COUNT(DISTINCT {value}, {integer})",
            f"SUM({distinct}{number})",
            f"AVG({distinct}{number})",
            f"MIN({value})",
            f"MAX({value})",
            f"{other}({integer})",
            f"LEFT(GROUP_CONCAT({distinct}{integer} ORDER BY {integer} DESC), 100)",
        ]
        return self._random.choice(aggregates)

    def _generate_grouping(self) -> Statement:
        source = self._generate_source()
        keys = [self._generate_value(source.columns).sql for _ in range(self._random.randrange(3))]
        aggregates = [
            self._generate_aggregate(source.columns) for _ in range(self._random.randint(1, 3))
        ]
        positions = range(1, len(keys) + 1)
        sql = f"SELECT {', '.join(keys + aggregates)} {self._generate_from(source)}"
        if keys:
            sql += f" GROUP BY {', '.join(map(str, positions))}"
        if self._chance(0.25):
            tested = self._random.choice(["COUNT(*)", f"MAX({source.row_ids[0]})"])
            sql += f" HAVING {tested} > {self._random.randrange(4)}"
        leading = ["COUNT(*)"] if keys and self._chance(0.3) else []
        return self._finish(sql, [*leading, *positions], folds_text=True)

    def _generate_distinct(self) -> Statement:
        source = self._generate_source()
        items = [
            self._generate_value(source.columns).sql for _ in range(self._random.randint(1, 2))
        ]
        sql = f"SELECT DISTINCT {', '.join(items)} {self._generate_from(source)}"
        return self._finish(sql, range(1, len(items) + 1), folds_text=True)

    def _generate_set_operation(self) -> Statement:
        def generate_branch() -> str:
            source = self._generate_source(max_joins=1)
            number = self._choose(source.columns, ["integer", "decimal"]).sql
            text = self._choose(source.columns, ["text"]).sql
            return f"SELECT {number} x, {text} y {self._generate_from(source)}"

        operator = self._random.choice(["UNION", "UNION", "INTERSECT", "EXCEPT"])
        sql = (
            f"{generate_branch()} {operator}{self._random.choice(['', ' ALL'])} {generate_branch()}"
        )
        if self._chance(0.3):
            sql = f"WITH combined AS ({sql}) SELECT * FROM combined WHERE x > 0"
        return self._finish(sql, [1, 2], folds_text=True)

    def _generate_window(self) -> Statement:
        source = self._generate_source(max_joins=1)
        number = self._choose(source.columns, NUMBER_KINDS).sql
        partition = f"PARTITION BY {self._choose(source.columns).sql} " if self._chance(0.6) else ""
        keys = [self._choose(source.columns).sql]
        total_order = self._format_order(keys + source.row_ids)
        frame = self._random.choice(
            ["", " ROWS 2 PRECEDING", " ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING"]
        )
        with_peers = self._random.choice(
            ["RANK()", "DENSE_RANK()", "CUME_DIST()", f"SUM({number})"]
        )
        by_position = self._random.choice(
            ["ROW_NUMBER()", "NTILE(3)", f"LAG({number})", f"LEAD({number}, 2, 0)"]
        )
        framed = self._random.choice(["AVG", "MIN", "COUNT", "FIRST_VALUE", "LAST_VALUE"])
        calls = [
            f"{with_peers} OVER ({partition}{self._format_order(keys)})",
            f"{by_position} OVER ({partition}{total_order})",
            f"{framed}({number}) OVER ({partition}{total_order}{frame})",
        ]
        items = source.row_ids + self._random.sample(calls, self._random.randint(1, 2))
        sql = f"SELECT {', '.join(items)} {self._generate_from(source)}"
        return self._finish(sql, source.row_ids, folds_text=False)
