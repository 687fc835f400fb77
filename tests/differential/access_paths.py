"""Statements that several indexes can serve, over enough skewed rows for scans to change their
index, skip groups and read several pages. The reference has only primary keys."""

import random
from collections.abc import Iterator

from tests.differential.outcome import Statement
from tests.differential.schema import mark_extension

ROW_COUNTS = {"t": 1500, "u": 300}
# A repeated value is frequent.
VALUES = {
    "a": ["0"] * 30 + ["1", "1", "1", "2", "3"],
    "b": [*map(str, range(40)), "NULL"],
    "c": [str(value) for value in range(400)],
    "s": ["'done'"] * 40 + ["'new'", "'new'", "'next'", "'failed'", "''", "NULL"],
}
INDEXES = ["a", "b", "c", "s", "s(2)", "a, b", "a, c", "s, a, c", "b, id", "c, s"]
LAYOUTS = [("id", "id"), ("c, id", "c"), ("id", "c"), ("a, id", "id")]
COLLATIONS = [
    *["utf8mb4_0900_ai_ci", "utf8mb4_0900_as_ci", "utf8mb4_0900_as_cs", "utf8mb4_0900_bin"],
    *["utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_unicode_520_ci", "utf8mb4_bin"],
    *["utf8mb3_general_ci", "utf8mb3_unicode_ci", "latin1_swedish_ci", "latin1_bin"],
]


def create_indexed_table(generator: random.Random, name: str) -> Iterator[Statement]:
    primary_key, shard_key = generator.choice(LAYOUTS)
    keys = "".join(f", KEY ({columns})" for columns in generator.sample(INDEXES, 6))
    extension = mark_extension(f"{keys}, UNIQUE KEY (g), SHARD KEY ({shard_key})")
    yield Statement(
        f"CREATE TABLE {name} (id INT NOT NULL, g INT, a INT NOT NULL, b INT, c INT NOT NULL, "
        f"s VARCHAR(8), PRIMARY KEY ({primary_key}){extension})",
        is_setup=True,
    )
    rows = ", ".join(
        f"({row_id}, {row_id * 7 % 1501 if row_id else 'NULL'}, "
        f"{', '.join(generator.choice(values) for values in VALUES.values())})"
        for row_id in range(ROW_COUNTS[name])
    )
    yield Statement(f"INSERT INTO {name} VALUES {rows}", is_setup=True)


def analyze_tables(*names: str) -> Iterator[Statement]:
    """Until then, plans are likely to rest on guesses."""
    yield Statement(f"ANALYZE TABLE {', '.join(names)}", is_setup=True)


def generate_predicate(generator: random.Random, table: str) -> str:
    name = generator.choice([*VALUES, *VALUES, "id", "g"])
    first, second = generator.choices(VALUES.get(name, VALUES["c"]), k=2)
    low = generator.randrange(300)
    if low % 4 == 0:
        # The aggregator computes these operands before it calls a leaf.
        subquery = f"(SELECT MAX(v.{name}) FROM u v WHERE v.id = {low})"
        first = subquery if low % 8 else f"IF(@unset IS NULL, {first}, {first})"
    tests = [
        *[f"= {first}"] * 4,
        *(f"{relation} {first}" for relation in ["<", ">=", "<>", "<=>"]),
        f"IN ({first}, {second})",
        f"NOT IN ({first}, {second})",
        "LIKE 'ne%'" if name == "s" else f"BETWEEN {low // 10} AND {low}",
    ]
    return f"{table}.{name} {generator.choice(tests)}"


def generate_condition(generator: random.Random, table: str) -> str:
    conjuncts = []
    for _ in range(generator.choice([0, 1, 1, 2, 2, 2, 3])):
        first, second, third = (generate_predicate(generator, table) for _ in range(3))
        guard = generator.choice(["1 = 0", "2 = 2", "NULL", "7 IS NULL"])
        unions = [f"{first} OR {second}", f"{first} OR {second} AND {third}", f"{guard} OR {first}"]
        if generator.random() < 0.2:
            unions = [f"NOT ({term})" for term in [first, *unions]] + [f"({first}) IS TRUE"]
        conjuncts.append(f"({generator.choice([first] * 6 + unions)})")
    return " AND ".join(conjuncts) or "TRUE"


def generate_search(generator: random.Random) -> str:
    where, inner = generate_condition(generator, "t"), generate_condition(generator, "u")
    first, second = generator.sample([*VALUES, "id", "g"], 2)
    left, right = generator.choices(["b", "c", "id", "g"], k=2)
    direction = generator.choice(["", "DESC"])
    limit = f"LIMIT {generator.choice(['0', '1', '5', '5', '3, 20', '100', '400'])}"
    tiebreaker = "" if first in ("id", "g") else f", t.id {direction}"
    page = f"ORDER BY t.{first} {direction}{tiebreaker} {limit}"
    suffix = generator.choice(["", page])
    lock = generator.choice(["", "", "", "FOR UPDATE", "FOR SHARE", "FOR UPDATE SKIP LOCKED"])
    groups = generator.choice(["", f"ORDER BY {first} {direction} {limit}"])
    aggregate = generator.choice(["MIN", "MAX", "MAX", "COUNT"])
    negation = generator.choice(["", "NOT"])
    join = f"{generator.choice(['', 'LEFT'])} JOIN u ON u.{right} = t.{left}"
    subquery = f"SELECT u.{right} FROM u WHERE {inner}"
    return generator.choice(
        [
            *[f"SELECT * FROM t WHERE {where} {suffix} {lock}"] * 3,
            f"SELECT id FROM t WHERE {where} {suffix} {lock}",
            f"SELECT MIN({first}), MAX({first}), {aggregate}({second}) FROM t WHERE {where}",
            f"SELECT {aggregate}(t.{first}) FROM t {join} WHERE {where}",
            f"SELECT DISTINCT {first} FROM t WHERE {where} {groups} {lock}",
            f"SELECT DISTINCT {first}, {second} FROM t WHERE {where}",
            f"SELECT {first}, {aggregate}({second}) FROM t WHERE {where} GROUP BY 1 {groups}",
            f"SELECT t.{first}, COUNT(u.id) FROM t {join} WHERE {where} GROUP BY 1 {groups}",
            f"SELECT t.id, u.{right} FROM t {join} AND {inner} WHERE {where} {page} {lock}",
            f"SELECT t.id FROM t {join} WHERE u.id IS NULL {page}",
            f"SELECT r.s, COUNT(*), AVG(t.c), {aggregate}(t.{first}) FROM t "
            f"{generator.choice(['', 'LEFT'])} JOIN r ON r.b = t.{left} WHERE {where} GROUP BY 1",
            f"SELECT t.id, u.id FROM t {join} OR u.c = t.b WHERE t.id < 30 AND {where}",
            f"SELECT id FROM t WHERE {where} AND t.{left} {negation} IN ({subquery}) {suffix}",
            f"SELECT id FROM t WHERE {where} AND {negation} EXISTS "
            f"({subquery} AND u.{right} = t.{left}) {suffix} {lock}",
            f"SELECT * FROM (SELECT t.*, ROW_NUMBER() OVER (PARTITION BY {first} ORDER BY id) n "
            f"FROM t) t WHERE {where} ORDER BY id",
        ]
    )


def generate_access_paths(generator: random.Random) -> Iterator[Statement]:
    """Searches two tables with random indexes, also among a transaction's own writes."""
    for name in ROW_COUNTS:
        yield from create_indexed_table(generator, name)
    yield Statement(f"CREATE {mark_extension('REFERENCE')} TABLE r (b INT, s VARCHAR(8))")
    yield Statement("INSERT INTO r SELECT b, s FROM u WHERE id < 50", is_setup=True)
    for index in range(25):
        if index == 5:
            yield from analyze_tables(*ROW_COUNTS, "r")
        isolation = generator.choice(["READ COMMITTED", "REPEATABLE READ"])
        yield Statement(f"SET SESSION TRANSACTION ISOLATION LEVEL {isolation}")
        if generator.random() < 0.5:
            column = generator.choice(["b", "s"])
            change = generator.choice(
                [f"UPDATE t SET {column} = {generator.choice(VALUES[column])}", "DELETE FROM t"]
            )
            conditions = [generate_predicate(generator, "t"), generate_condition(generator, "t")]
            if generator.random() < 0.3:
                inner = generate_predicate(generator, "u")
                negation = generator.choice(["", "NOT"])
                conditions[0] = f"{negation} EXISTS (SELECT 1 FROM u WHERE u.id = t.c AND {inner})"
            yield Statement("BEGIN")
            yield Statement(f"{change} WHERE {' AND '.join(conditions)}")
        for _ in range(12):
            sql = generate_search(generator)
            yield Statement(sql, is_ordered="ORDER BY" in sql)
        yield Statement("ROLLBACK")


def generate_prefix_searches(generator: random.Random) -> Iterator[Statement]:
    """Matches indexed text of each collation with LIKE, also next to the lowest characters."""
    for index, collation in enumerate(COLLATIONS):
        characters = ["a", "a", "a", "A", "b", " ", "\\t", "\\0", "\\n", "á", "ÿ", "-"]
        if collation.startswith("utf8mb4"):
            characters.append("\U0001f600")
        keys = mark_extension(f", KEY ({generator.choice(['s', 's', 's(2)'])})")
        yield Statement(
            f"CREATE TABLE t{index} (id INT PRIMARY KEY, s VARCHAR(4) COLLATE {collation}{keys})",
            is_setup=True,
        )
        texts = ["".join(generator.choices(characters, k=row_id % 5)) for row_id in range(400)]
        rows = ", ".join(f"({row_id}, '{text}')" for row_id, text in enumerate(texts))
        yield Statement(f"INSERT INTO t{index} VALUES {rows}", is_setup=True)
        yield Statement(f"SET NAMES utf8mb4 COLLATE {generator.choice(COLLATIONS[:8])}")
        for prefix in ["", "a", "aa", "a ", " ", "A", "a_", "aá", "b\\t", "-", "aaaaa"]:
            yield Statement(f"SELECT id FROM t{index} WHERE s LIKE '{prefix}%' /* {collation} */")
