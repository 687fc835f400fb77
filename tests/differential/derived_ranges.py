"""Conditions from which the planner derives ranges, filters or joins that they do not state. The
reference has only primary keys."""

import random
from collections.abc import Iterator

from tests.differential.access_paths import COLLATIONS
from tests.differential.outcome import Statement
from tests.differential.schema import mark_extension

CHARACTERS = ["a", "a", "A", "b", " ", " ", "\\t", "á", "!", "%"]
NUMBER_TEXTS = ["1", "01", "1.0", " 1", "2", "2e0", "0", "-0", "3.5", "7", "9007199254740993"]


def generate_text(generator: random.Random) -> str:
    return "".join(generator.choices(CHARACTERS, k=generator.randrange(4)))


def generate_text_searches(generator: random.Random, name: str, collation: str) -> Iterator[str]:
    character_set = collation.split("_")[0]
    for _ in range(6):
        text, other = generate_text(generator), generate_text(generator)
        escape = generator.choice(["!", "a", "A", " ", "\\\\", "%"])
        for condition in [
            f"s = BINARY '{text}'",
            f"s IN (_binary'{text}', _binary'{other}')",
            f"s <> BINARY '{text}'",
            f"s = BINARY '{text}' OR s = X'61FF'",
            f"s = CONVERT('{text}' USING {character_set}) COLLATE {character_set}_bin",
            f"s LIKE '{text}{other}%' ESCAPE '{escape}'",
        ]:
            yield f"SELECT id FROM {name} WHERE {condition} /* {collation} */"


def generate_comparison(generator: random.Random, table: str) -> str:
    column = f"{table}.{generator.choice(['id', 'low', 'high'])}"
    first, second = (generator.choice([*map(str, range(30)), "NULL", "7.5"]) for _ in range(2))
    return generator.choice(
        [
            *(f"{column} {relation} {first}" for relation in ["=", "<>", "<", ">=", "<=>"]),
            f"{first} > {column}",
            f"{column} BETWEEN {first} AND {second}",
            f"{column} NOT BETWEEN {first} AND {second}",
            f"{first} BETWEEN {table}.low AND {table}.high",
            f"{column} IS NULL",
        ]
    )


def generate_boolean(generator: random.Random, tables: str, depth: int) -> str:
    if depth == 0:
        return generate_comparison(generator, generator.choice(tables))
    first, second = (generate_boolean(generator, tables, depth - 1) for _ in range(2))
    return f"{generator.choice(['', 'NOT '])}({first} {generator.choice(['AND', 'OR'])} {second})"


def generate_subquery_searches(generator: random.Random) -> Iterator[str]:
    outer, inner = generator.choices(["id", "low", "high"], k=2)
    rows = f"SELECT m.{inner} FROM n m WHERE {generate_comparison(generator, 'm')}"
    relation = generator.choice(["<", "<=", ">", ">="])
    quantifier = generator.choice(["ANY", "ALL"])
    yield f"SELECT id FROM n WHERE {outer} {relation} {quantifier} ({rows})"
    texts = f"SELECT s FROM t0 WHERE id < {generator.randrange(5)}"
    yield f"SELECT id, s {relation} {quantifier} ({texts}) FROM t0"
    yield f"SELECT id FROM n WHERE id IN (3, 9, 20) AND (low < 9 OR {outer} IN ({rows}))"
    limit = f"LIMIT {generator.choice(['0', '3', '4, 5', '30, 18446744073709551615'])}"
    yield f"SELECT * FROM (SELECT id, low FROM n ORDER BY {outer} DESC, id) sorted {limit}"
    yield f"SELECT COUNT(*) FROM (SELECT id FROM n UNION ALL {rows} {limit}) first_rows"


def generate_number_searches(generator: random.Random) -> Iterator[str]:
    for depth in [0, 1, 2] * 10:
        yield f"SELECT id FROM n WHERE NOT ({generate_boolean(generator, 'n', depth)})"
        link = generator.choice(["n.low = m.id", "n.id = m.high", "TRUE"])
        terms = " OR ".join(
            f"{link} AND {generate_boolean(generator, 'n', depth // 2)}"
            f" AND {generate_boolean(generator, 'nmm', depth // 2)}"
            for _ in range(generator.randint(2, 3))
        )
        join = generator.choice(["JOIN n m", "LEFT JOIN n m ON m.low = n.id"])
        yield f"SELECT n.id, m.id FROM n {join} WHERE {terms}"
        absent, relation = generator.choice(["id", "low", "high"]), generator.choice(["=", "<=>"])
        yield (
            f"SELECT n.id, m.id FROM n LEFT JOIN n m ON m.low {relation} n.high"
            f" WHERE m.{absent} IS NULL AND {generate_comparison(generator, 'n')}"
        )
        yield from generate_subquery_searches(generator)
    for column in ["text", "fraction", "natural_number"]:
        yield f"SELECT id FROM n WHERE id IN (SELECT {column} FROM imports)"
        yield f"SELECT id FROM n WHERE (id, low) IN (SELECT {column}, id FROM imports)"
        yield f"SELECT id FROM imports WHERE fraction IN (SELECT {column} FROM imports)"


def generate_derived_ranges(generator: random.Random) -> Iterator[Statement]:
    """Searches by negations, bytes, other collations, disjunctions of joins and other types."""
    setup = [
        "CREATE TABLE n (id BIGINT PRIMARY KEY, low INT, high INT"
        f"{mark_extension(', KEY (low, high), KEY (high)')})",
        "CREATE TABLE imports (id INT PRIMARY KEY, text VARCHAR(20), fraction DECIMAL(20, 1),"
        " natural_number INT UNSIGNED, word VARCHAR(4) CHARACTER SET utf8mb3 COLLATE utf8mb3_bin)",
    ]
    bounds = [*map(str, range(30)), "NULL", "NULL"]
    for row_id in [*range(30), 2**53, 2**53 + 1]:
        setup.append(
            f"INSERT INTO n VALUES ({row_id}, {', '.join(generator.choices(bounds, k=2))})"
        )
    for row_id, text in enumerate(NUMBER_TEXTS * 2):
        word = generate_text(generator)
        setup.append(
            f"INSERT INTO imports VALUES ({row_id}, '{text}', {text}, {row_id % 5}, '{word}')"
        )
    queries = list(generate_number_searches(generator))
    for index, collation in enumerate(COLLATIONS):
        layout = generator.choice(["KEY (s)", "KEY (s(2))", "KEY (s) GLOBAL", "SHARD KEY (s)"])
        setup.append(
            f"CREATE TABLE t{index} (id INT, s VARCHAR(4) COLLATE {collation} NOT NULL,"
            f" PRIMARY KEY (id, s){mark_extension(f', {layout}')})"
        )
        rows = ", ".join(f"({row_id}, '{generate_text(generator)}')" for row_id in range(300))
        setup.append(f"INSERT INTO t{index} VALUES {rows}")
        queries.extend(generate_text_searches(generator, f"t{index}", collation))
        if collation.startswith("utf8mb4"):
            queries.append(f"SELECT id FROM t{index} WHERE s IN (SELECT word FROM imports)")
    yield from (Statement(sql, is_setup=True) for sql in setup)
    yield from map(Statement, queries)
