"""The sequences of statements that the tester runs. Each depends only on its random generator."""

import itertools
import random
from collections.abc import Callable, Iterator

from tests.differential.access_paths import generate_access_paths, generate_prefix_searches
from tests.differential.derived_ranges import generate_derived_ranges
from tests.differential.expressions import (
    CHOICES,
    DATE_KINDS,
    EXTENDED_TEMPLATES,
    NUMBER_KINDS,
    ExpressionGenerator,
)
from tests.differential.outcome import Statement
from tests.differential.queries import MAX_ROW_ID, QueryGenerator
from tests.differential.schema import Column, Table, generate_table, mark_extension
from tests.differential.time_zones import generate_time_zone_statements
from tests.differential.values import ALL_TYPES, BOUNDARY_LITERALS, LITERALS, ColumnType, split


def create_table(generator: random.Random, table: Table, row_count: int) -> Iterator[Statement]:
    yield Statement(table.format_definition())
    if row_count > 0:
        rows = table.generate_rows(generator, generator.sample(range(MAX_ROW_ID), row_count))
        yield Statement(f"INSERT INTO {table.name} VALUES {rows}", is_setup=True)


def generate_expressions(
    generator: random.Random, mismatch_probability: float = 0
) -> Iterator[Statement]:
    """Evaluates functions over columns of every type."""
    table = Table(
        "t", [Column(f"c{index}", column_type) for index, column_type in enumerate(ALL_TYPES)]
    )
    yield from create_table(generator, table, 6)
    expressions = ExpressionGenerator(generator, table.get_operands(), True, mismatch_probability)
    for _ in range(300):
        kind = generator.choice(
            [*EXTENDED_TEMPLATES, "boolean", "integer", "integer", "text", "text"]
        )
        expression = expressions.generate(kind, generator.randint(1, 2))
        yield Statement(f"SELECT id, {expression} FROM t", is_projection=True)


def generate_temporal_texts(generator: random.Random) -> Iterator[Statement]:
    """Reads texts that resemble dates and times."""
    numbers = split("0; 1; 02; 7; 12; 13; 29; 59; 60; 100; 2024; 240229; 20240229; 20240229123045")
    delimiters = [*"---:::  ./Tx+e"]
    for _ in range(300):
        text = generator.choice(["", "", "-", " ", "2024-02-29 ", "2024-02-29 10:", "10:"])
        for _ in range(generator.randint(1, 5)):
            text += generator.choice(numbers) + generator.choice(delimiters)
        text = generator.choice([text, *[text[:-1]] * 3])
        target = generator.choice(["DATE", "DATETIME(6)", "TIME(6)"])
        if target == "TIME(6)":
            text = text.replace("T", " ")  # MySQL finds no time after the T of ISO 8601.
        yield Statement(f"SELECT CAST('{text}' AS {target})")


def generate_assignments(generator: random.Random) -> Iterator[Statement]:
    """Stores literals of any kind in columns of every type, in strict mode and with IGNORE."""
    columns = [Column(f"c{index}", column_type) for index, column_type in enumerate(ALL_TYPES)]
    yield Statement(Table("t", columns).format_definition())
    literals = [
        *BOUNDARY_LITERALS * 2,
        *(value for kind, values in LITERALS.items() if kind != "json" for value in values),
    ]
    for row_id in range(150):
        column = generator.choice(columns)
        modifier = generator.choice(["", "IGNORE"])
        literal = generator.choice(literals)
        insert = f"INSERT {modifier} INTO t (id, {column.name}) VALUES ({row_id}, {literal})"
        yield Statement(f"{insert} /* {column.type.definition} */")
        yield Statement(f"SELECT {column.name} FROM t WHERE id = {row_id} /* {insert} */")


def is_partly_converted(column_type: ColumnType, items: list[str]) -> bool:
    """Returns whether MySQL may convert only some `items` of a list to the date or time type.

    It then compares the column with the packed integers that represent those.
    """
    if column_type.kind == "time":
        return any(item not in column_type.values for item in items)
    return column_type.kind in DATE_KINDS and any("'" not in item for item in items)


def generate_key_lookups(generator: random.Random) -> Iterator[Statement]:
    """Compares key columns of every type with operands of any kind. The reference has no keys."""
    indexable_types = [column_type for column_type in ALL_TYPES if column_type.is_indexable]
    literals = [*BOUNDARY_LITERALS, *(value for values in LITERALS.values() for value in values)]
    # Twinleaf refuses to route a double that equals several 64-bit integers.
    literals = [literal for literal in literals if literal not in ("1e40", "1e300")]
    tables: list[Table] = []
    for index, column_type in enumerate(generator.sample(indexable_types, 6)):
        keys = mark_extension(", KEY (c), SHARD KEY (c)")
        table = Table(f"t{index}", [Column("c", column_type)], [f"UNIQUE (id){keys}"])
        tables.append(table)
        yield from create_table(generator, table, 20)
        for _ in range(40):
            first, second = (
                generator.choice(generator.choice([literals, column_type.values])) for _ in range(2)
            )
            relation = generator.choice(CHOICES["relation"])
            lists = [f"IN ({first}, {second})", f"BETWEEN {first} AND {second}"]
            condition = generator.choice([f"{relation} {first}", *lists])
            yield Statement(
                f"SELECT id FROM {table.name} WHERE c {condition} /* {column_type.definition} */",
                has_folded_condition=column_type.definition in ("BIGINT", "DECIMAL(5,0) UNSIGNED"),
                has_partly_converted_list=condition in lists
                and is_partly_converted(column_type, [first, second]),
            )
    for left, right in itertools.product(tables, repeat=2):
        types = [table.columns[0].type.definition for table in (left, right)]
        for join in ["JOIN", "LEFT JOIN"]:
            yield Statement(
                f"SELECT a.id, b.id FROM {left.name} a {join} {right.name} b "
                f"ON a.c = b.c /* {types} */"
            )


def generate_float_comparisons(generator: random.Random) -> Iterator[Statement]:
    """Compares FLOAT(M,D) and DOUBLE(M,D) with each other and with other numbers."""
    numbers = split("0.1; 0.2; 0.3; 1.1; 2.2; 3.3; 4.1; 5.5; 19.99; -19.99; 19.991; 20; 65432.21")
    definitions = split(
        "FLOAT(8,2); FLOAT(8,2); FLOAT(9,3); DOUBLE(10,2); DOUBLE(12,4); DECIMAL(9,3); FLOAT; INT"
    )
    columns = [
        Column(f"c{index}", ColumnType(definition, "double", numbers))
        for index, definition in enumerate(definitions)
    ]
    # Through an index, MySQL rounds a constant to the column's scale.
    keys = mark_extension(", KEY (c1), KEY (c3), SHARD KEY (c0)")
    yield from create_table(generator, Table("t", columns, [f"UNIQUE (id){keys}"]), 30)
    for _ in range(100):
        first, second, third = (column.name for column in generator.choices(columns, k=3))
        number = generator.choice(numbers)
        constant = generator.choice([number, number, f"'{number}'", f"{number}e0"])
        relation = generator.choice(CHOICES["relation"])
        conditions = [
            f"{first} {relation} {constant}",
            f"{constant} {relation} {first}",
            f"{first} {relation} {second}",
            f"{first} + {second} {relation} {generator.choice([third, constant])}",
            f"{first} IN ({number}, 5.5) OR {second} BETWEEN {number} AND 20",
            f"NULLIF({first}, {generator.choice([second, number])}) IS NULL",
        ]
        condition = generator.choice(conditions)
        queries = [
            *[f"SELECT id FROM t WHERE {condition}"] * 3,
            f"SELECT id, {condition} FROM t",
            f"SELECT x.id, y.id FROM t x JOIN t y ON x.{first} = y.{second}",
            f"SELECT id, SUM({first}) {relation} MAX({second}) FROM t GROUP BY id",
        ]
        yield Statement(generator.choice(queries))


def generate_queries(generator: random.Random, write_probability: float = 0) -> Iterator[Statement]:
    """Queries and changes three tables with random keys and distributions."""
    tables = [generate_table(generator, f"t{index}") for index in range(3)]
    for table in tables:
        yield from create_table(generator, table, generator.choice([0, 3, 12, 12, 25, 25, 25]))
    queries = QueryGenerator(generator, tables)
    for _ in range(150):
        if generator.random() < write_probability:
            table = generator.choice(tables)
            yield queries.generate_write(table)
            yield Statement(f"SELECT * FROM {table.name}")
        else:
            yield queries.generate_query()


def generate_reports(generator: random.Random) -> Iterator[Statement]:
    """Scans enough rows for batches, parallel scans and caches, between writes and rollbacks."""
    row_count = 20_000
    facts, items = generate_table(generator, "f"), generate_table(generator, "d")
    yield from create_table(generator, items, MAX_ROW_ID)
    yield Statement(facts.format_definition())
    ids = generator.sample(range(-100, 2 * row_count), row_count)
    for start in range(0, row_count, 2000):
        rows = facts.generate_rows(generator, ids[start : start + 2000])
        yield Statement(f"INSERT INTO f VALUES {rows}", is_setup=True)
    columns = facts.get_operands("f")
    expressions = ExpressionGenerator(generator, columns)
    numbers = [column.sql for column in columns if column.kind in NUMBER_KINDS]
    for _ in range(80):
        low = generator.choice(ids)
        column = generator.choice(facts.columns)
        value = generator.choice(column.type.values)
        id_range = f"f.id BETWEEN {low} AND {low + generator.choice([3, 100, 5000])}"
        id_list = f"f.id IN ({', '.join(map(str, generator.sample(ids, 30)))})"
        predicate = expressions.generate("boolean", 1)
        comparison = f"f.c0 {generator.choice(CHOICES['relation'])} {generator.randint(-2, 12)}"
        condition = generator.choice(
            ["TRUE", id_range, id_list, predicate, comparison, f"{comparison} AND {id_range}"]
        )
        first, second = generator.choices(numbers, k=2)
        term = generator.choice([first, f"{first} {generator.choice('+-*')} {second}"])
        key = generator.choice(columns[1:]).sql
        aggregates = (
            f"COUNT(*), COUNT({key}), SUM({term}), AVG({first}), MIN({second}), MAX({term})"
        )
        join = f"{generator.choice(['', 'LEFT'])} JOIN d ON d.id = f.c0"
        order = generator.choice(["", "DESC"])
        for sql in generator.choice(
            [
                [f"SELECT {aggregates} FROM f WHERE {condition}"],
                [f"SELECT {aggregates} FROM f WHERE {condition} GROUP BY {key}"],
                [f"SELECT f.c0, {aggregates} FROM f WHERE {condition} GROUP BY f.c0, f.id % 50"],
                [f"SELECT d.c0, {aggregates} FROM f {join} WHERE {condition} GROUP BY d.c0"],
                [f"SELECT COUNT(DISTINCT {key}), SUM(DISTINCT {first}) FROM f WHERE {condition}"],
                [f"SELECT * FROM f WHERE {condition} ORDER BY {first} {order}, id LIMIT 5, 20"],
                [f"SELECT * FROM f WHERE {condition} ORDER BY id {order} LIMIT 300"],
                [f"SELECT f.id, d.c1 FROM f {join} WHERE {id_range}"],
                [f"UPDATE f SET {column.name} = {value} WHERE {id_range}"],
                [f"UPDATE f SET c0 = c0 + 1 WHERE id = {low}", f"SELECT * FROM f WHERE id = {low}"],
                [f"DELETE FROM f WHERE {id_list}"],
                [generator.choice(["BEGIN", "BEGIN", "COMMIT", "ROLLBACK"])],
            ]
        ):
            yield Statement(sql, is_ordered="ORDER BY" in sql)
    yield Statement("COMMIT")


WORKLOADS: dict[str, Callable[[random.Random], Iterator[Statement]]] = {
    "expressions": generate_expressions,
    "coercions": lambda generator: generate_expressions(generator, mismatch_probability=0.3),
    "temporal_texts": generate_temporal_texts,
    "assignments": generate_assignments,
    "floats": generate_float_comparisons,
    "keys": generate_key_lookups,
    "time_zones": generate_time_zone_statements,
    "queries": generate_queries,
    "reports": generate_reports,
    "access_paths": generate_access_paths,
    "prefixes": generate_prefix_searches,
    "derived_ranges": generate_derived_ranges,
    "writes": lambda generator: generate_queries(generator, write_probability=0.6),
}
# These have operands of unrelated types, which Twinleaf may refuse.
MISTYPED_WORKLOADS = ("coercions", "temporal_texts", "assignments", "keys")
