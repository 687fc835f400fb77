"""Generates seeded schema changes and writes for a parent and a child in two databases."""

import random
from dataclasses import dataclass, replace

PARENT = "parents.parent"
CHILD = "children.child"


@dataclass(frozen=True)
class TypeFamily:
    """Types that convert to each other, and values that some of those conversions change."""

    types: tuple[str, ...]
    values: tuple[str, ...]
    # Conditions on the column {0}.
    checks: tuple[str, ...]


TEXT = TypeFamily(
    ("VARCHAR(4)", "VARCHAR(8)", "CHAR(4)", "CHAR(8)", "VARCHAR(4) COLLATE utf8mb4_bin"),
    ("'a'", "'A'", "'b '", "'b'", "'abcd'", "'c'", "'d'"),
    ("CHAR_LENGTH({0}) <> 1", "{0} <> 'B'", "{0} >= 'a'"),
)
# With a NO PAD collation, InnoDB compares the padding of a CHAR column in a foreign key.
NO_PAD_TEXT = replace(
    TEXT, types=("VARCHAR(4)", "VARCHAR(8)", "VARCHAR(2)", "VARCHAR(4) COLLATE utf8mb4_0900_bin")
)
BYTES = TypeFamily(
    ("VARBINARY(4)", "VARBINARY(8)", "BINARY(4)", "BINARY(8)"),
    ("'a'", "'abcd'", "'wxyz'", "'1234'", "'abcdefgh'"),
    ("LENGTH({0}) <= 4", "ASCII(RIGHT({0}, 1)) <> 0"),
)
INTEGERS = TypeFamily(
    ("INT", "BIGINT", "TINYINT", "INT UNSIGNED"),
    ("1", "2", "3", "4", "-1", "200"),
    ("{0} > 0", "{0} <> 3"),
)
DECIMALS = TypeFamily(
    ("DECIMAL(5,2)", "DECIMAL(9,2)", "DECIMAL(5,1)", "INT", "VARCHAR(9)"),
    ("0.25", "0.31", "1", "1.04", "2.5"),
    ("{0} > 0", "LENGTH({0}) > 2", "{0} <> 1"),
)
TIMES = TypeFamily(
    ("DATETIME", "DATETIME(3)", "DATETIME(6)", "VARCHAR(30)"),
    ("'2020-01-01 00:00:00'", "'2020-01-01 00:00:00.4'", "'2020-01-02 10:00:00'"),
    ("LENGTH({0}) <= 19", "LENGTH({0}) > 19", "LENGTH(CONCAT({0})) <> 23"),
)
ACTIONS = ("", "", "ON DELETE CASCADE", "ON UPDATE CASCADE", "ON DELETE SET NULL")


class SchemaGenerator:
    """Many of its statements fail, because it does not track the definitions or the rows."""

    def __init__(self, seed: int, uses_no_pad_keys: bool = False):
        self._random = random.Random(seed)
        key_family = self._random.choice([TEXT, BYTES, INTEGERS])
        tree_family = self._random.choice([TEXT, TEXT, BYTES, INTEGERS])
        self._collation = "utf8mb4_general_ci"
        if uses_no_pad_keys:
            key_family = tree_family = NO_PAD_TEXT
            self._collation = "utf8mb4_0900_ai_ci"
        # In the child, `k` references the parent and `up` references `code`.
        self._families = {
            "k": key_family,
            "code": tree_family,
            "up": tree_family,
            "a": self._random.choice([TEXT, BYTES, DECIMALS]),
            "b": TIMES,
        }

    def reseed(self, seed: int) -> None:
        """Keeps the type families, but generates other statements."""
        self._random.seed(seed)

    def generate_schema(self) -> list[str]:
        types = {name: family.types[0] for name, family in self._families.items()}
        columns = ", ".join(f"{name} {type_name}" for name, type_name in types.items())
        databases = ("children", "parents")
        return [
            *(f"DROP DATABASE IF EXISTS {name}" for name in databases),
            *(f"CREATE DATABASE {name} COLLATE {self._collation}" for name in databases),
            f"CREATE TABLE {PARENT} (id INT PRIMARY KEY, k {types['k']} UNIQUE)",
            f"CREATE TABLE {CHILD} (id INT PRIMARY KEY, {columns}, KEY (k), KEY (up), "
            f"UNIQUE unique_code (code), {self._generate_foreign_key('to_parent')}, "
            f"{self._generate_foreign_key('to_self')})",
        ]

    def generate_write(self) -> str:
        table = self._random.choice([PARENT, CHILD, CHILD])
        columns = ["k"] if table == PARENT else list(self._families)
        row_id = self._random.randrange(8)
        kind = self._random.choices(["insert", "update", "delete"], [5, 4, 1])[0]
        if kind == "insert":
            values = ", ".join(map(self._generate_value, columns))
            return f"INSERT INTO {table} (id, {', '.join(columns)}) VALUES ({row_id}, {values})"
        if kind == "delete":
            return f"DELETE FROM {table} WHERE id = {row_id}"
        column = self._random.choice(columns)
        return f"UPDATE {table} SET {column} = {self._generate_value(column)} WHERE id = {row_id}"

    def generate_alteration(self) -> str:
        if self._random.random() < 0.25:
            rename = self._random.choice(["k TO renamed", "renamed TO k", "renamed TO k"])
            modification = f"MODIFY k {self._choose_type('k')}"
            clause = self._random.choice([f"RENAME COLUMN {rename}", modification, modification])
            return f"ALTER TABLE {PARENT} {clause}"
        generators = [
            self._generate_key_change,
            self._generate_value_change,
            self._generate_constraint_change,
            self._generate_default_change,
        ]
        chosen = self._random.sample(generators, self._random.choice([1, 1, 2, 3]))
        return f"ALTER TABLE {CHILD} {', '.join(generate() for generate in chosen)}"

    def _choose_type(self, column: str) -> str:
        return self._random.choice(self._families[column].types)

    def _generate_value(self, column: str) -> str:
        is_null = self._random.random() < 0.25
        return "NULL" if is_null else self._random.choice(self._families[column].values)

    def _generate_foreign_key(self, name: str) -> str:
        if name == "to_self":
            return f"CONSTRAINT to_self FOREIGN KEY (up) REFERENCES {CHILD} (code)"
        action = self._random.choice(ACTIONS)
        # InnoDB cascades the padding of a CHAR column into a VARCHAR column.
        if action == "ON UPDATE CASCADE" and self._families["k"] == TEXT:
            action = ""
        return f"CONSTRAINT to_parent FOREIGN KEY (k) REFERENCES {PARENT} (k) {action}"

    def _generate_key_change(self) -> str:
        columns = self._random.choice([["k"], ["code"], ["up"], ["code", "up"], ["code", "up"]])
        types = [self._choose_type(column) for column in columns]
        if self._random.random() < 0.7:
            types[-1] = types[0]
        return ", ".join(map("MODIFY {} {}".format, columns, types))

    def _generate_value_change(self) -> str:
        column = self._random.choice("ab")
        suffix = self._random.choice(["", "", "FIRST", "NOT NULL"])
        return f"MODIFY {column} {self._choose_type(column)} {suffix}"

    def _generate_constraint_change(self) -> str:
        column = self._random.choice(["a", "b", "b", "code"])
        condition = self._random.choice(self._families[column].checks).format(column)
        check = f"ADD CONSTRAINT check_{column} CHECK ({condition})"
        key_name = self._random.choice(["to_parent", "to_self"])
        foreign_key = f"ADD {self._generate_foreign_key(key_name)}"
        unique_key = f"ADD UNIQUE unique_{column} ({column})"
        additions = [check, check, check, foreign_key, unique_key, f"{unique_key}, {foreign_key}"]
        drops = [f"CHECK check_{column}", f"KEY unique_{column}", f"FOREIGN KEY {key_name}"]
        return self._random.choice(2 * additions + [f"DROP {element}" for element in drops])

    def _generate_default_change(self) -> str:
        column = self._random.choice("ab")
        first = f"ADD y VARCHAR(99) DEFAULT (HEX(CONCAT({column})))"
        second = "ADD z VARCHAR(99) DEFAULT (CONCAT(y, id))"
        return self._random.choice(
            [
                f"{first} FIRST, {second}",
                f"{second}, {first} AFTER id",
                f"{second}, {first}",
                "DROP y",
                "DROP y, DROP z",
                "DROP z, DROP y",
            ]
        )
