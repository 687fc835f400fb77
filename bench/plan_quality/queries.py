"""Composes queries from random join trees, conditions, subqueries and final clauses."""

from __future__ import annotations

import itertools
import random
from dataclasses import dataclass, field

from bench.plan_quality.dataset import STATES, Table


@dataclass(frozen=True)
class Alias:
    name: str
    table: Table

    def __str__(self) -> str:
        return f"{self.table.name} {self.name}"


@dataclass
class Block:
    """FROM and WHERE."""

    aliases: list[Alias]
    from_clause: str
    conditions: list[str] = field(default_factory=list)

    def __str__(self) -> str:
        return f"FROM {self.from_clause} WHERE {' AND '.join(self.conditions) or 'TRUE'}"

    def format_ids(self) -> str:
        return ", ".join(f"{alias.name}.id" for alias in self.aliases)


class QueryGenerator:
    """Each query has one result, apart from the order of its rows."""

    def __init__(self, generator: random.Random, tables: list[Table]):
        self._random = generator
        self._tables = tables
        self._alias_numbers = itertools.count()
        self._sorted_values = {
            (table.name, column): sorted(value for value in values if value is not None)
            for table in tables
            for column, values in table.values.items()
        }

    def generate_query(self) -> str:
        self._alias_numbers = itertools.count()
        shapes = {
            self._generate_list: 3,
            self._generate_page: 5,
            self._generate_cursor_page: 1,
            self._generate_total: 3,
            self._generate_groups: 2,
            self._generate_computed_columns: 2,
            self._generate_summary_join: 1,
            self._generate_existence_test: 1,
            self._generate_union: 1,
        }
        return self._random.choices(list(shapes), list(shapes.values()))[0]()

    def _make_alias(self, table: Table) -> Alias:
        return Alias(f"t{next(self._alias_numbers)}", table)

    def _choose_neighbor(self, alias: Alias, allows_child: bool = True) -> tuple[Alias, str, str]:
        """Returns a parent or child table, its join column and that of `alias`."""
        edges = [(parent, "id", column) for column, parent in alias.table.parents.items()]
        if allows_child or not edges:
            edges += [
                (child, column, "id")
                for child in self._tables
                for column, parent in child.parents.items()
                if parent is alias.table
            ]
        table, column, own_column = self._random.choice(edges)
        neighbor = self._make_alias(table)
        return neighbor, f"{neighbor.name}.{column}", f"{alias.name}.{own_column}"

    def _generate_range(self, alias: Alias, max_fraction: float) -> str:
        column = self._random.choice(["id", "amount", "created_at"])
        values = self._sorted_values[alias.table.name, column]
        count = 1 + int((len(values) - 1) * max_fraction * 10 ** self._random.uniform(-3, 0))
        start = self._random.randrange(len(values) - count + 1)
        comparisons = [
            f">= {values[-count]!r}",
            f"<= {values[count - 1]!r}",
            f"BETWEEN {values[start]!r} AND {values[start + count - 1]!r}",
        ]
        return f"{alias.name}.{column} {self._random.choice(comparisons)}"

    def _generate_key_search(self, alias: Alias) -> str:
        column = self._random.choice(["id", "code", *alias.table.parents])
        values = alias.table.values[column]
        # The values of random rows are mostly the frequent ones.
        if column in alias.table.parents and self._random.random() < 0.6:
            values = alias.table.parents[column].values["id"]
        if self._random.random() < 0.7:
            return f"{alias.name}.{column} = {self._random.choice(values)!r}"
        items = self._random.choices(values, k=self._random.randint(2, 12))
        return f"{alias.name}.{column} IN ({', '.join(map(repr, items))})"

    def _generate_condition(self, alias: Alias) -> str:
        name, generator = alias.name, self._random
        code = str(generator.choice(alias.table.values["code"]))
        state, other_state = generator.sample(STATES, 2)
        conditions = {
            self._generate_key_search(alias): 5,
            self._generate_range(alias, 0.9): 5,
            f"{name}.state = '{state}'": 4,
            f"{name}.state IN ('{state}', '{other_state}')": 1,
            f"{name}.state <> '{state}'": 1,
            f"{name}.code LIKE '{code[: generator.randint(2, 5)]}%'": 1,
            f"{name}.closed_at IS NULL": 1,
            f"{name}.closed_at IS NOT NULL": 1,
            f"({self._generate_key_search(alias)} OR {self._generate_range(alias, 0.01)})": 1,
        }
        return generator.choices(list(conditions), list(conditions.values()))[0]

    def _generate_subquery_condition(self, alias: Alias) -> str:
        inner, inner_column, column = self._choose_neighbor(alias)
        rows = f"FROM {inner} WHERE {self._generate_condition(inner)}"
        negation = self._random.choice(["", "", "NOT "])
        if self._random.random() < 0.5:
            return f"{column} {negation}IN (SELECT {inner_column} {rows})"
        return f"{negation}EXISTS (SELECT 1 {rows} AND {inner_column} = {column})"

    def _generate_block(self, is_selective: bool = False, max_join_count: int = 3) -> Block:
        generator = self._random
        first = self._make_alias(generator.choice(self._tables[1:]))
        block = Block([first], str(first))
        # A second join with a child table could multiply two frequent values.
        allows_child = True
        for _ in range(min(max_join_count, generator.choice([0, 0, 1, 1, 1, 2, 2, 3]))):
            candidates = [alias for alias in block.aliases if alias.table.parents]
            left = generator.choice(candidates)
            right, right_column, left_column = self._choose_neighbor(
                left, allows_child and left is first
            )
            allows_child &= right_column.endswith(".id")
            kind = "LEFT JOIN" if generator.random() < 0.2 else "JOIN"
            block.from_clause += f" {kind} {right} ON {right_column} = {left_column}"
            block.aliases.append(right)
        if is_selective:
            block.conditions.append(self._generate_key_search(generator.choice(block.aliases)))
        for _ in range(generator.choice([0, 1, 1, 2, 2, 3]) - is_selective):
            block.conditions.append(self._generate_condition(generator.choice(block.aliases)))
        if generator.random() < 0.2:
            block.conditions.append(self._generate_subquery_condition(first))
        return block

    def _generate_limit(self) -> str:
        offset = self._random.choice([0, 0, 0, 40])
        return f"LIMIT {self._random.choice([1, 10, 20, 50, 200])} OFFSET {offset}"

    def _generate_list(self) -> str:
        block = self._generate_block(is_selective=True)
        return f"SELECT {block.format_ids()}, t0.amount {block}"

    def _generate_page(self) -> str:
        key = "t0." + self._random.choice(["id", "created_at", "created_at", "amount"])
        order = f"ORDER BY {key} {self._random.choice(['ASC', 'DESC'])}"
        return f"SELECT {key} {self._generate_block()} {order} {self._generate_limit()}"

    def _generate_cursor_page(self) -> str:
        block = self._generate_block(max_join_count=1)
        table = block.aliases[0].table
        key = self._random.choice(["created_at", "amount"])
        cursor_id = self._random.choice(table.values["id"])
        block.from_clause += f" JOIN {table.name} c ON c.id = {cursor_id}"
        block.conditions.append(f"(t0.{key} > c.{key} OR t0.{key} = c.{key} AND t0.id > c.id)")
        return f"SELECT t0.id {block} ORDER BY t0.{key}, t0.id LIMIT 20"

    def _generate_total(self) -> str:
        functions = ["COUNT(*)", "SUM(t0.amount)", "MAX(t0.created_at)", "MIN(t0.id), MAX(t0.id)"]
        return f"SELECT {self._random.choice(functions)} {self._generate_block()}"

    def _generate_groups(self) -> str:
        block = self._generate_block()
        alias = self._random.choice(block.aliases)
        key = f"{alias.name}.{self._random.choice(['state', *alias.table.parents])}"
        if self._random.random() < 0.25:
            return f"SELECT DISTINCT {key} {block}"
        ending = self._random.choice(["", "HAVING n > 3", "ORDER BY n DESC, 1 LIMIT 10"])
        return f"SELECT {key}, COUNT(*) n, SUM(t0.amount) {block} GROUP BY {key} {ending}"

    def _generate_computed_columns(self) -> str:
        is_page = self._random.random() < 0.5
        block = self._generate_block(is_selective=not is_page, max_join_count=1)
        columns = []
        for _ in range(self._random.randint(1, 2)):
            inner, inner_column, column = self._choose_neighbor(block.aliases[0])
            rows = f"FROM {inner} WHERE {inner_column} = {column}"
            subqueries = [
                f"(SELECT COUNT(*) {rows})",
                f"COALESCE((SELECT SUM({inner.name}.amount) {rows}), 0)",
                f"(SELECT {inner.name}.state {rows} ORDER BY {inner.name}.id DESC LIMIT 1)",
                f"EXISTS (SELECT 1 {rows} AND {self._generate_condition(inner)})",
            ]
            columns.append(self._random.choice(subqueries))
        ending = f"ORDER BY t0.id {self._generate_limit()}" if is_page else ""
        return f"SELECT t0.id, {', '.join(columns)} {block} {ending}"

    def _generate_summary_join(self) -> str:
        block = self._generate_block(is_selective=True, max_join_count=1)
        inner, inner_column, column = self._choose_neighbor(block.aliases[0])
        summary = f"SELECT {inner_column} k, COUNT(*) n FROM {inner} GROUP BY k"
        block.from_clause += f" JOIN ({summary}) s ON s.k = {column}"
        return f"SELECT t0.id, s.n {block}"

    def _generate_existence_test(self) -> str:
        return f"SELECT EXISTS (SELECT 1 {self._generate_block()})"

    def _generate_union(self) -> str:
        blocks = [self._generate_block(is_selective=True, max_join_count=1) for _ in range(2)]
        operands = [f"SELECT {block.aliases[0].name}.created_at {block}" for block in blocks]
        return f"{' UNION ALL '.join(operands)} ORDER BY 1 DESC LIMIT 20"
