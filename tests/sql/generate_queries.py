"""Writes a seeded random sqllogictest script that stresses distributed planning.

The records have no expected lines. `sqllogictest --update` fills them in from a reference, either
MySQL (--port) or Twinleaf with one partition, and a second run compares:

    generate_queries.py --seed 7 > random.test
    sqllogictest --port 3306 --update random.test
    sqllogictest --partitions 16 random.test
"""

import argparse
import itertools
import random

TABLE_COUNT = 5
COLUMNS = ("a", "b", "c", "d")
TYPES = ("INT", "BIGINT", "DECIMAL(4,1)", "DOUBLE", "VARCHAR(5)", "CHAR(5) COLLATE utf8mb4_bin")
TYPE_WEIGHTS = (8, 3, 1, 1, 2, 1)


class Generator:
    """Generates statements whose results do not depend on the order in which rows are read."""

    def __init__(self, seed: int, set_operations: list[str]) -> None:
        self.set_operations = set_operations
        self.random = random.Random(seed)
        self.alias_numbers = itertools.count()

    def is_chosen(self, probability: float) -> bool:
        return self.random.random() < probability

    def make_constant(self) -> str:
        number = self.random.randint(0, 6)
        variants = [str(number), "NULL", f"'{number}'", f"{number}.0", f"{number}.5"]
        return self.random.choices(variants, [30, 1, 1, 1, 1])[0]

    def make_table(self, name: str) -> list[str]:
        choice = self.random.choice
        is_reference = self.is_chosen(0.2)
        key = choice(["a", "a, b", "b, a", ""])
        parts = [f"{column} {self.random.choices(TYPES, TYPE_WEIGHTS)[0]}" for column in COLUMNS]
        if key:
            parts.append(f"PRIMARY KEY ({key})")
        for _ in range(self.random.randint(0, 2)):
            columns = ", ".join(self.random.sample(COLUMNS, self.random.randint(1, 2)))
            is_global = not is_reference and self.is_chosen(0.4)
            parts.append(f"KEY ({columns})" + (" GLOBAL" if is_global else ""))
        if not is_reference and self.is_chosen(0.8):
            parts.append(f"SHARD KEY ({choice(['a', 'a', 'a', 'b', 'c', 'a, b'])})")
        rows: dict[object, str] = {}
        for _ in range(self.random.randint(1, 14)):
            row = {
                column: "NULL"
                if column not in key and self.is_chosen(0.15)
                else str(self.random.randint(0, 6))
                for column in COLUMNS
            }
            identity = tuple(row[column] for column in COLUMNS if column in key) or len(rows)
            rows[identity] = f"({', '.join(row.values())})"
        return [
            f"CREATE {'REFERENCE ' if is_reference else ''}TABLE {name} ({', '.join(parts)})",
            f"INSERT INTO {name} VALUES {', '.join(rows.values())}",
        ]

    def make_distribution_change(self, name: str) -> str:
        """Adds lookup indexes, through foreign keys without a parent, or removes the shard key."""
        if self.is_chosen(0.3):
            return f"ALTER TABLE {name} UNSHARDED"
        keys = [
            f"ADD FOREIGN KEY ({column}) REFERENCES missing (id)"
            for column in self.random.sample(COLUMNS, 3)
        ]
        return f"ALTER TABLE {name} {', '.join(keys)}"

    def make_column(self, aliases: list[str]) -> str:
        return f"{self.random.choice(aliases)}.{self.random.choices(COLUMNS, [4, 2, 1, 1])[0]}"

    def make_value(self, aliases: list[str], depth: int) -> str:
        column = self.make_column(aliases)
        kind = self.random.choices(["column", "sum", "coalesce", "subquery"], [12, 1, 1, depth])[0]
        if kind == "sum":
            return f"({column} + {self.random.randint(0, 2)})"
        if kind == "coalesce":
            return f"COALESCE({column}, 3)"
        if kind == "subquery":
            source, inner = self.make_source(aliases, depth - 1, [1, 1, 2])
            value = self.make_column(inner)
            if self.is_chosen(0.3):
                return f"(SELECT {value} {source} ORDER BY 1 DESC LIMIT 1)"
            return (
                f"(SELECT {self.random.choice(['COUNT', 'MAX', 'MIN', 'SUM'])}({value}) {source})"
            )
        return column

    def make_equality(self, left: list[str], right: list[str]) -> str:
        operator = self.random.choices(["=", "<=>", "<"], [15, 1, 1])[0]
        return f"{self.make_column(left)} {operator} {self.make_column(right)}"

    def make_condition(self, aliases: list[str], depth: int) -> str:
        choice = self.random.choice
        constant = self.make_constant
        value = self.make_value(aliases, depth)
        kinds = ["equal", "range", "list", "null", "columns", "logic", "exists", "in"]
        kind = self.random.choices(kinds, [5, 4, 3, 1, 1, 2, depth, 2 * depth])[0]
        if kind == "logic":
            terms = [self.make_condition(aliases, max(depth - 1, 0)) for _ in range(2)]
            return f"{choice(['', '', 'NOT '])}({terms[0]} {choice(['OR', 'AND'])} {terms[1]})"
        if kind in ("exists", "in"):
            source, inner = self.make_source(aliases, depth - 1, [1, 1, 2])
            if kind == "exists":
                return f"{choice(['', 'NOT '])}EXISTS (SELECT 1 {source})"
            operator = choice(["IN", "IN", "NOT IN"])
            return f"{value} {operator} (SELECT {self.make_column(inner)} {source})"
        return {
            "equal": f"{value} = {constant()}",
            "range": f"{value} {choice(['<', '<=', '>', '>=', '<>'])} {constant()}",
            "list": f"{value} IN ({constant()}, {constant()}, {constant()})",
            "null": f"{value} IS {choice(['', 'NOT '])}NULL",
            "columns": f"{value} = {self.make_column(aliases)}",
        }[kind]

    def make_join(self, table_count: int, depth: int) -> tuple[str, list[str]]:
        if table_count == 1:
            alias = f"x{next(self.alias_numbers)}"
            if depth > 0 and self.is_chosen(0.25):
                return f"({self.make_query(depth - 1)}) {alias}", [alias]
            return f"t{self.random.randrange(TABLE_COUNT)} {alias}", [alias]
        right_count = 2 if table_count > 2 and self.is_chosen(0.3) else 1
        left, left_aliases = self.make_join(table_count - right_count, depth)
        right, right_aliases = self.make_join(right_count, depth)
        aliases = left_aliases + right_aliases
        conditions = [self.make_equality(left_aliases, right_aliases)]
        if self.is_chosen(0.2):
            conditions.append(self.make_equality(left_aliases, right_aliases))
        if self.is_chosen(0.3):
            conditions.append(self.make_condition(aliases, max(depth - 1, 0)))
        kind = self.random.choice(["", "", "LEFT ", "LEFT ", "RIGHT "])
        if right_count > 1:
            right = f"({right})"
        return f"{left} {kind}JOIN {right} ON {' AND '.join(conditions)}", aliases

    def make_source(self, outer: list[str], depth: int, sizes: list[int]) -> tuple[str, list[str]]:
        """Returns FROM and WHERE clauses, which may be correlated with `outer`, and the aliases."""
        tables, aliases = self.make_join(self.random.choice(sizes), depth)
        conditions = [
            self.make_condition(aliases, depth) for _ in range(self.random.choice([0, 1, 1, 2]))
        ]
        if outer and self.is_chosen(0.6):
            conditions.append(self.make_equality(aliases, outer))
        where = f" WHERE {' AND '.join(conditions)}" if conditions else ""
        return f"FROM {tables}{where}", aliases

    def make_aggregate(self, aliases: list[str]) -> str:
        name = self.random.choice(["COUNT", "SUM", "MIN", "MAX"])
        return f"{name}({self.random.choice(['', '', 'DISTINCT '])}{self.make_column(aliases)})"

    def make_select(self, depth: int) -> str:
        source, aliases = self.make_source([], depth, [1, 1, 2, 2, 3, 4] if depth else [1, 1, 2])
        kind = self.random.choices(["rows", "groups", "total", "window"], [8, 3, 1, 1])[0]
        values = [self.make_value(aliases, depth if kind == "rows" else 0) for _ in COLUMNS]
        if kind == "groups":
            keys = values[: self.random.randint(1, 2)]
            values = keys + [self.make_aggregate(aliases) for _ in COLUMNS[len(keys) :]]
            source += f" GROUP BY {', '.join(keys)}"
            if self.is_chosen(0.3):
                source += f" HAVING {self.make_aggregate(aliases)} > 1"
        elif kind == "total":
            values = [self.make_aggregate(aliases)] * 2 + ["1", "2"]
        elif kind == "window":
            function = self.random.choice(["RANK()", "COUNT(*)", f"SUM({values[1]})"])
            values[3] = f"{function} OVER (PARTITION BY {values[0]} ORDER BY {values[2]})"
        items = ", ".join(f"{value} AS {name}" for value, name in zip(values, COLUMNS, strict=True))
        return f"SELECT {'DISTINCT ' if self.is_chosen(0.15) else ''}{items} {source}"

    def make_query(self, depth: int) -> str:
        """Returns a query with the columns a, b, c and d."""
        text = self.make_select(depth)
        if self.is_chosen(0.12):
            operation = self.random.choice(self.set_operations)
            text += f" {operation} {self.make_select(depth)}"
        if self.is_chosen(0.3):
            direction = self.random.choice(["", " DESC"])
            keys = ", ".join(f"{key}{direction}" for key in self.random.sample(range(1, 5), 4))
            text += (
                f" ORDER BY {keys} LIMIT {self.random.randint(0, 2)}, {self.random.randint(1, 6)}"
            )
        return text

    def make_write(self) -> list[str]:
        """Returns a write, a read of its table, and the statements that undo it."""
        table = f"t{self.random.randrange(TABLE_COUNT)}"
        other = f"(SELECT DISTINCT a, b, c, d FROM t{self.random.randrange(TABLE_COUNT)}) y"
        where = f"WHERE {self.make_condition(['x'], 0)}"
        if self.is_chosen(0.3):
            where += f" AND x.a IN (SELECT y.b FROM {other})"
        join = f"{table} x JOIN {other} ON {self.make_equality(['x'], ['y'])}"
        limit = self.random.choice(["", " ORDER BY a, b, c, d LIMIT 2"])
        write = self.random.choice(
            [
                f"UPDATE {table} x SET c = COALESCE(c, 0) + 1 {where}{limit}",
                f"DELETE FROM {table} x {where}{limit}",
                f"UPDATE {join} SET x.d = 9 WHERE {self.make_condition(['y'], 0)}",
                f"DELETE x FROM {join} {where}",
            ]
        )
        return ["BEGIN", write, f"SELECT * FROM {table}", "ROLLBACK"]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--queries", type=int, default=500)
    parser.add_argument(
        "--intersect",
        action="store_true",
        help="also use INTERSECT and EXCEPT, for which MySQL 9.6 gives some wrong answers",
    )
    parser.add_argument(
        "--lookups", action="store_true", help="also use lookup indexes and unsharded tables"
    )
    options = parser.parse_args()
    extra_operations = ["INTERSECT", "EXCEPT"] if options.intersect else []
    generator = Generator(options.seed, ["UNION", "UNION ALL", *extra_operations])
    for number in range(TABLE_COUNT):
        statements = generator.make_table(f"t{number}")
        if options.lookups and "REFERENCE" not in statements[0]:
            change = generator.make_distribution_change(f"t{number}")
            statements += ["SET foreign_key_checks = 0", change]
        for statement in statements:
            print(f"statement ok\n{statement}\n")
    for _ in range(options.queries):
        is_write = generator.is_chosen(0.1)
        depth = generator.random.randint(0, 2)
        for statement in generator.make_write() if is_write else [generator.make_query(depth)]:
            print(f"result rowsort\n{statement}\n----\n")


if __name__ == "__main__":
    main()
