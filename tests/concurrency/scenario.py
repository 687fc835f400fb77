"""Generates schemas, and interleavings of the transactions of two or three clients."""

from __future__ import annotations

import enum
import random
from dataclasses import dataclass

# Every table has four integer columns, of which the first is the primary key.
TABLE_NAMES = ("parent", "child", "counter")
ISOLATION_LEVELS = ("READ UNCOMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
KEY_COUNT = 5
CATEGORY_COUNT = 3

# In a template, `key` and `other` are primary or unique keys, `group` and `new_group` are values
# of a non-unique index, and `amount` is unique to the statement. No result may depend on the plan.
READ_TEMPLATES = (
    "SELECT * FROM parent {lock}",
    "SELECT * FROM parent WHERE id = {key} {lock}",
    "SELECT * FROM parent WHERE id = {key} AND category = {group} {lock}",
    "SELECT * FROM parent WHERE id BETWEEN {key} AND {key} + 2 {lock}",
    "SELECT * FROM parent WHERE category = {group} {lock}",
    "SELECT id, category FROM parent WHERE category IN ({group}, {new_group}) {lock}",
    "SELECT * FROM parent WHERE category >= {group} ORDER BY category DESC, id DESC LIMIT 2 {lock}",
    "SELECT * FROM parent WHERE code >= {key} {lock}",
    "SELECT * FROM child {lock}",
    "SELECT * FROM child WHERE id IN ({key}, {other}) {lock}",
    "SELECT * FROM child WHERE parent_id = {key} {lock}",
    "SELECT * FROM child WHERE status = {group} ORDER BY id LIMIT 1 {lock}",
    "SELECT COUNT(*), SUM(amount) FROM child WHERE status IN ({group}, {new_group}) {lock}",
    "SELECT MAX(id) FROM child {lock}",
    "SELECT * FROM counter WHERE id = {group} {lock}",
    "SELECT * FROM parent p JOIN child c ON c.parent_id = p.id WHERE p.category = {group} {lock}",
    "SELECT * FROM parent p LEFT JOIN child c ON c.parent_id = p.id WHERE p.id = {key} {lock}",
    "SELECT * FROM child c JOIN parent p ON p.category = c.status WHERE c.id = {key} {lock}",
    "SELECT * FROM parent WHERE id IN (SELECT parent_id FROM child WHERE status = {group} {lock}) "
    "{lock}",
    "SELECT id, (SELECT COUNT(*) FROM child WHERE parent_id = p.id {lock}) FROM parent p {lock}",
)
# A snapshot can have a second row with the code of one that the transaction has written. Which of
# them MySQL returns for an equality depends on its plan.
UNIQUE_READ_TEMPLATE = "SELECT * FROM parent WHERE code = {key} {lock}"
COUNTER_TEMPLATES = (
    "UPDATE counter SET stock = stock - {key} WHERE id = {group} AND stock >= {key}",
    "UPDATE counter SET sold = sold + {amount} WHERE id = {group}",
)
# A column that is not read gets a new value: with an equal one, MySQL's settings decide whether
# the row counts as written by the transaction.
WRITE_TEMPLATES = (
    "INSERT INTO parent VALUES ({key}, {other}, {group}, {amount})",
    "INSERT IGNORE INTO parent VALUES ({key}, {other}, {group}, {amount})",
    "INSERT INTO parent VALUES ({key}, {other}, {group}, {amount}) "
    "ON DUPLICATE KEY UPDATE category = {group}, amount = amount + {amount}",
    "UPDATE parent SET amount = amount + {amount} WHERE id = {key}",
    "UPDATE parent SET amount = {amount} WHERE code = {key}",
    "UPDATE parent SET amount = {amount} WHERE id = {key} AND category = {group}",
    "UPDATE parent SET amount = {amount} WHERE id >= {key}",
    "UPDATE parent SET category = {group}, amount = {amount} WHERE id = {key}",
    "UPDATE parent SET category = {new_group} WHERE category = {group}",
    "UPDATE parent SET code = {other}, amount = {amount} WHERE id = {key}",
    "UPDATE parent SET code = NULL WHERE code = {key}",
    "UPDATE parent SET id = {other} WHERE id = {key}",
    "UPDATE parent SET amount = {amount} + (SELECT COUNT(*) FROM child WHERE parent_id = {key}) "
    "WHERE id = {key}",
    "DELETE FROM parent WHERE id = {key}",
    "DELETE FROM parent WHERE code = {key}",
    "DELETE FROM parent WHERE id = {key} AND category = {group}",
    "DELETE FROM parent WHERE category = {group} "
    "AND NOT EXISTS (SELECT * FROM child WHERE parent_id = parent.id)",
    "INSERT INTO child VALUES ({key}, {other}, {group}, {amount})",
    "INSERT INTO child VALUES ({amount}, {key}, {group}, 0), (-{amount}, {other}, {group}, 0)",
    "INSERT INTO child SELECT {amount} + id, id, {new_group}, amount FROM parent "
    "WHERE category = {group}",
    "INSERT INTO child SELECT {amount}, {key}, {group}, 0 "
    "WHERE NOT EXISTS (SELECT * FROM child WHERE parent_id = {key})",
    "REPLACE INTO child VALUES ({key}, {other}, {group}, {amount})",
    "UPDATE child SET amount = amount + {amount} WHERE parent_id = {key}",
    "UPDATE child SET parent_id = {other}, amount = {amount} WHERE id = {key}",
    "UPDATE child SET status = {group}, amount = {amount} WHERE id = {key}",
    "UPDATE child SET status = {new_group} WHERE status = {group}",
    "UPDATE child SET status = {new_group} WHERE status = {group} ORDER BY id LIMIT 1",
    "UPDATE child c JOIN parent p ON p.id = c.parent_id SET c.amount = p.amount + {amount} "
    "WHERE p.category = {group}",
    "DELETE FROM child WHERE id = {key}",
    "DELETE FROM child WHERE status = {group}",
    "DELETE FROM child WHERE parent_id IN (SELECT id FROM parent WHERE code = {key})",
    "UPDATE counter SET stock = {key}, amount = {amount} WHERE id = {group}",
)


class Kind(enum.Enum):
    PLAIN_READ = enum.auto()
    LOCKING_READ = enum.auto()
    WRITE = enum.auto()
    COUNTER_UPDATE = enum.auto()
    BEGIN = enum.auto()
    SAVEPOINT = enum.auto()
    ROLLBACK_TO_SAVEPOINT = enum.auto()
    COMMIT = enum.auto()
    ROLLBACK = enum.auto()


@dataclass(frozen=True)
class Statement:
    kind: Kind
    sql: str


@dataclass(frozen=True)
class Transaction:
    """Starts with BEGIN, or is one autocommit statement."""

    isolation_level: str
    statements: tuple[Statement, ...]


@dataclass(frozen=True)
class Scenario:
    setup_statements: list[str]
    client_transactions: list[list[Transaction]]


@dataclass(frozen=True)
class Dialect:
    """What a server can be asked, and be expected to answer like MySQL at REPEATABLE READ."""

    has_sharding: bool
    isolation_levels: tuple[str, ...]
    plain_read_templates: tuple[str, ...]


TWINLEAF = Dialect(
    True, (*ISOLATION_LEVELS, "REPEATABLE READ"), (*READ_TEMPLATES, UNIQUE_READ_TEMPLATE)
)
# At the lower levels, MySQL takes no gap locks.
MYSQL = Dialect(False, ("REPEATABLE READ", "SERIALIZABLE"), READ_TEMPLATES)


def generate_schema(seed: int, dialect: Dialect) -> list[str]:
    """Returns CREATE statements. Those of one seed have the same meaning in every dialect."""
    generator = random.Random(seed)
    action = generator.choice(["RESTRICT", "CASCADE", "SET NULL"])

    def choose(*options: str) -> str:
        return generator.choice(["", *options]) if dialect.has_sharding else ""

    parent_layout = choose("", ", SHARD KEY (category)", "REFERENCE")
    is_reference = parent_layout == "REFERENCE"
    return [
        f"CREATE {parent_layout if is_reference else ''} TABLE parent (id INT PRIMARY KEY, "
        "code INT, category INT, amount BIGINT, UNIQUE KEY (code), "
        + (
            "KEY (category))"
            if is_reference
            else f"{choose('GLOBAL')} KEY (category){parent_layout})"
        ),
        "CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, status INT, amount BIGINT, "
        f"{choose('GLOBAL')} KEY (parent_id), {choose('GLOBAL')} KEY (status), "
        f"FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE {action} ON UPDATE {action}"
        f"{choose(', SHARD KEY (parent_id)')})",
        "CREATE TABLE counter (id INT PRIMARY KEY, stock INT, sold BIGINT, amount BIGINT)",
    ]


class ScenarioGenerator:
    def __init__(self, generator: random.Random, dialect: Dialect):
        self._random = generator
        self._dialect = dialect
        self._last_amount = 0
        # Most statements of a scenario use one table and one key, so that they conflict.
        self._table_name = generator.choice([*TABLE_NAMES, "parent", "child"])
        self._hot_key = generator.randint(1, KEY_COUNT)

    def generate_scenario(self) -> Scenario:
        client_count = self._random.randint(2, 3)
        return Scenario(
            self._generate_setup(),
            [
                [self._generate_transaction() for _ in range(self._random.randint(1, 3))]
                for _ in range(client_count)
            ],
        )

    def _draw_group(self) -> int:
        return self._random.randint(1, CATEGORY_COUNT)

    def _draw_key(self) -> int:
        return self._hot_key if self._random.random() < 0.4 else self._random.randint(1, KEY_COUNT)

    def _generate_setup(self) -> list[str]:
        parent_ids, codes, child_ids = (
            self._random.sample(range(1, KEY_COUNT + 1), KEY_COUNT - 1) for _ in range(3)
        )
        rows = {
            "parent": [
                (key, code, self._draw_group(), 0)
                for key, code in zip(parent_ids, codes, strict=True)
            ],
            "child": [
                (key, self._random.choice(parent_ids), self._draw_group(), 0) for key in child_ids
            ],
            "counter": [(key, 2 * self._draw_key(), 0, 0) for key in range(1, CATEGORY_COUNT + 1)],
        }
        return [f"DELETE FROM {name}" for name in reversed(TABLE_NAMES)] + [
            f"INSERT INTO {name} VALUES {', '.join(map(str, rows[name]))}" for name in TABLE_NAMES
        ]

    def _generate_transaction(self) -> Transaction:
        level = self._random.choice(self._dialect.isolation_levels)
        if self._random.random() < 0.4:
            return Transaction(level, (self._generate_statement(),))
        statements = [self._generate_statement() for _ in range(self._random.randint(1, 7))]
        if len(statements) > 1 and self._random.random() < 0.3:
            # MySQL drops the snapshot and the locks at a savepoint before the first statement.
            first, last = sorted(self._random.sample(range(1, len(statements) + 1), 2))
            statements.insert(last, Statement(Kind.ROLLBACK_TO_SAVEPOINT, "ROLLBACK TO s"))
            statements.insert(first, Statement(Kind.SAVEPOINT, "SAVEPOINT s"))
        has_snapshot = level == "REPEATABLE READ" and self._random.random() < 0.4
        begin = "START TRANSACTION WITH CONSISTENT SNAPSHOT" if has_snapshot else "BEGIN"
        end = Kind.COMMIT if self._random.random() < 0.85 else Kind.ROLLBACK
        return Transaction(
            level, (Statement(Kind.BEGIN, begin), *statements, Statement(end, end.name))
        )

    def _generate_statement(self) -> Statement:
        counter_weight = 8 if self._table_name == "counter" else 0.5
        kind, templates = self._random.choices(
            [
                (Kind.PLAIN_READ, self._dialect.plain_read_templates),
                (Kind.LOCKING_READ, (*READ_TEMPLATES, UNIQUE_READ_TEMPLATE)),
                (Kind.WRITE, WRITE_TEMPLATES),
                (Kind.COUNTER_UPDATE, COUNTER_TEMPLATES),
            ],
            [4, 2, 5, counter_weight],
        )[0]
        weights = [5 if f" {self._table_name} " in template else 1 for template in templates]
        self._last_amount += 100
        sql = self._random.choices(templates, weights)[0].format(
            key=self._draw_key(),
            other=self._draw_key(),
            group=self._draw_group(),
            new_group=self._draw_group(),
            amount=self._last_amount,
            lock=self._random.choice(["FOR UPDATE", "FOR SHARE"])
            if kind == Kind.LOCKING_READ
            else "",
        )
        return Statement(kind, sql.strip())
