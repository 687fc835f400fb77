"""Queries as an application writes them, over tables that differ in size and have skewed keys."""

import random
from collections.abc import Callable, Iterator, Sequence

from tests.differential.access_paths import analyze_tables
from tests.differential.outcome import Statement
from tests.differential.schema import mark_extension

ROW_COUNTS = {"seller": 100, "customer": 3000, "item": 4000, "purchase": 12000, "review": 6000}
PARENTS: dict[str, list[str]] = {
    "seller": [],
    "customer": [],
    "item": ["seller"],
    "purchase": ["customer", "item"],
    "review": ["customer", "item"],
}
# Each is a child table and its parent.
EDGES = [(child, parent) for child, parents in PARENTS.items() for parent in parents]
STATES = ["'active'", "'paused'", "'banned'"]
STATE_WEIGHTS = [950, 47, 3]
END_TIME = 100_000


def create_table(generator: random.Random, name: str) -> Iterator[Statement]:
    parents = PARENTS[name]
    columns = "".join(f", {parent}_id INT NOT NULL" for parent in parents)
    keys = [f"{parent}_id{generator.choice(['', ', created'])}" for parent in parents]
    keys += ["created", "code", generator.choice(["state", "state, created"])]
    shard_key = f"{parents[0]}_id" if parents and generator.random() < 0.5 else "id"
    primary_key = "id" if shard_key == "id" else f"{shard_key}, id"
    keys += [] if shard_key == "id" else ["id"]
    yield Statement(
        f"CREATE TABLE {name} (id INT NOT NULL, state VARCHAR(8) NOT NULL, created INT NOT NULL, "
        f"code VARCHAR(8) NOT NULL, amount INT{columns}, PRIMARY KEY ({primary_key})"
        f"{''.join(f', KEY ({key})' for key in keys)}"
        f"{mark_extension(f', SHARD KEY ({shard_key})')})",
        is_setup=True,
    )
    rows = []
    for row_id in range(ROW_COUNTS[name]):
        values = [
            row_id,
            *generator.choices(STATES, STATE_WEIGHTS),
            row_id * END_TIME // ROW_COUNTS[name],
            f"'c{generator.randrange(100_000):05}'",
            generator.randrange(1000) or "NULL",
            *(int(ROW_COUNTS[parent] * generator.random() ** 2) for parent in parents),
        ]
        rows.append(f"({', '.join(map(str, values))})")
    yield Statement(f"INSERT INTO {name} VALUES {', '.join(rows)}", is_setup=True)


def generate_narrow_filter(generator: random.Random, table: str) -> str:
    key_table = generator.choice([table, *PARENTS[table]])
    key = f"{table}.id" if key_table == table else f"{table}.{key_table}_id"
    first, second = generator.sample(range(ROW_COUNTS[key_table]), 2)
    time = generator.randrange(END_TIME)
    return generator.choice(
        [
            f"{key} = {first}",
            f"{key} IN ({first}, {second})",
            f"{key} BETWEEN {first} AND {first + 5}",
            f"{table}.state = 'banned'",
            f"{table}.created BETWEEN {time} AND {time + 300}",
            f"{table}.created > {END_TIME - generator.randrange(500)}",
            f"{table}.code LIKE 'c{generator.randrange(1000):03}%'",
            f"({key} = {first} OR {table}.created < 100)",
        ]
    )


def generate_wide_filter(generator: random.Random, table: str) -> str:
    tests = ["state = 'active'", "state = 'paused'", "state <> 'banned'", "amount IS NOT NULL"]
    tests += [f"amount > {generator.randrange(900)}", f"created > {generator.randrange(END_TIME)}"]
    return generator.choice(["TRUE", "TRUE", *(f"{table}.{test}" for test in tests)])


def generate_join(generator: random.Random) -> tuple[list[str], str]:
    """Returns two to four tables, and a FROM clause that joins them by their foreign keys."""
    tables = [generator.choice(list(PARENTS))]
    clause = tables[0]
    for _ in range(generator.randint(1, 3)):
        child, parent = generator.choice(
            [edge for edge in EDGES if (edge[0] in tables) != (edge[1] in tables)]
        )
        tables.append(parent if child in tables else child)
        kind = generator.choice(["", "", "", "LEFT"])
        clause += f" {kind} JOIN {tables[-1]} ON {child}.{parent}_id = {parent}.id"
    return tables, clause


def generate_join_query(generator: random.Random) -> str:
    tables, join = generate_join(generator)
    narrow = generate_narrow_filter(generator, generator.choice(tables))
    wide = generate_wide_filter(generator, generator.choice(tables))
    ids = ", ".join(f"{table}.id" for table in tables)
    first = tables[0]
    page = f"ORDER BY 1 {generator.choice(['', 'DESC'])} LIMIT {generator.choice([1, 10, 50])}"
    return generator.choice(
        [
            f"SELECT {ids} FROM {join} WHERE {narrow} AND {wide}",
            f"SELECT {first}.created FROM {join} WHERE {wide} {page}",
            f"SELECT {first}.created FROM {join} WHERE {wide} AND {narrow} {page}",
            f"SELECT {first}.state, SUM({tables[-1]}.amount) FROM {join} WHERE {narrow} GROUP BY 1",
            f"SELECT DISTINCT {first}.id FROM {join} WHERE {narrow} AND {wide} {page}",
            f"SELECT EXISTS (SELECT 1 FROM {join} WHERE {generator.choice([narrow, wide])})",
        ]
    )


def generate_nested_query(generator: random.Random) -> str:
    child, parent = generator.choice(EDGES)
    keys = {child: f"{child}.{parent}_id", parent: f"{parent}.id"}
    outer, inner = generator.sample([child, parent], 2)
    link = f"{keys[inner]} = {keys[outer]}"
    narrow = generate_narrow_filter(generator, outer)
    generators = generator.sample([generate_narrow_filter, generate_wide_filter], 2)
    where, inner_where = generators[0](generator, outer), generators[1](generator, inner)
    rows, inner_rows = f"SELECT id FROM {outer} WHERE {where}", f"FROM {inner} WHERE {inner_where}"
    negation = generator.choice(["", "", "NOT"])
    page = generator.choice(["", "ORDER BY 1 DESC LIMIT 10"])
    return generator.choice(
        [
            f"{rows} AND {keys[outer]} {negation} IN (SELECT {keys[inner]} {inner_rows}) {page}",
            f"{rows} AND {negation} EXISTS (SELECT 1 {inner_rows} AND {link}) {page}",
            f"SELECT id, (SELECT MAX(amount) {inner_rows} AND {link}) FROM {outer} WHERE {narrow}",
            f"SELECT id FROM {outer} WHERE {narrow} "
            f"AND amount > (SELECT AVG(amount) FROM {inner} WHERE {link})",
            f"SELECT {outer}.id, {inner}.id FROM (SELECT * FROM {outer} WHERE {where} "
            f"ORDER BY created DESC LIMIT 5) {outer} JOIN {inner} ON {link} ORDER BY 1, 2",
            f"{rows} AND {narrow} UNION SELECT {keys[inner]} {inner_rows} {page}",
        ]
    )


def generate_listing_query(generator: random.Random) -> str:
    child, parent = generator.choice(EDGES)
    key, link = f"{parent}_id", f"{child}.{parent}_id = {parent}.id"
    narrow, wide = generate_narrow_filter(generator, child), generate_wide_filter(generator, child)
    parent_narrow = generate_narrow_filter(generator, parent)
    value, time = generator.randrange(ROW_COUNTS[parent]), generator.randrange(END_TIME)
    limit = f"LIMIT {generator.choice(['1', '20', '20 OFFSET 40'])}"
    page = f"ORDER BY created DESC, id DESC {limit}"
    rows = f"SELECT id, created FROM {child} WHERE"
    return generator.choice(
        [
            f"{rows} {generator.choice([narrow, wide])} AND (created, id) < ({time}, 9) {page}",
            f"{rows} {wide} AND (created < {time} OR created = {time} AND id < 9) {page}",
            f"{rows} ({value} IS NULL OR {key} = {value}) AND (NULL IS NULL OR id = NULL) {page}",
            f"({rows} {narrow} {page}) UNION ALL ({rows} {wide} {page}) {page}",
            f"SELECT COUNT(DISTINCT {key}), MAX(created) FROM {child} WHERE {narrow} AND {wide}",
            f"SELECT {key} FROM {child} WHERE {narrow} GROUP BY 1 HAVING COUNT(*) > 1",
            f"SELECT {parent}.id, COUNT({child}.id) FROM {parent} LEFT JOIN {child} ON {link} "
            f"AND {wide} WHERE {parent_narrow} GROUP BY 1 ORDER BY 2 DESC, 1 {limit}",
            f"WITH totals AS (SELECT {key}, SUM(amount) total FROM {child} WHERE {narrow} "
            f"GROUP BY 1) SELECT code, total FROM {parent} JOIN totals ON totals.{key} = id",
            f"SELECT * FROM (SELECT {key}, COUNT(*) FROM {child} GROUP BY 1) d "
            f"WHERE {key} = {value}",
            f"SELECT id FROM (SELECT id, RANK() OVER (PARTITION BY {key} ORDER BY created) n "
            f"FROM {child} WHERE {narrow}) d WHERE n = 1 ORDER BY 1",
            f"SELECT {child}.id FROM {child} LEFT JOIN {child} later "
            f"ON later.{key} = {child}.{key} "
            f"AND later.created > {child}.created WHERE {narrow} AND later.id IS NULL",
            f"{rows} {narrow} AND created = "
            f"(SELECT MAX(created) FROM {child} other WHERE other.{key} = {child}.{key})",
            f"SELECT id, (SELECT id FROM {child} WHERE {link} ORDER BY created DESC LIMIT 1), "
            f"EXISTS (SELECT 1 FROM {child} WHERE {link} AND {wide}) "
            f"FROM {parent} WHERE {parent_narrow} ORDER BY 1",
            f"SELECT id, id IN (SELECT {key} FROM {child} WHERE {wide}) "
            f"FROM {parent} WHERE {parent_narrow}",
            f"SELECT id FROM {parent} WHERE {parent_narrow} AND "
            f"(state = 'paused' OR EXISTS (SELECT 1 FROM {child} WHERE {link} AND {wide}))",
            f"SELECT id FROM {parent} WHERE {parent_narrow} AND id IN "
            f"(SELECT {key} FROM {child} WHERE {child}.amount > {parent}.amount)",
            f"SELECT id FROM {parent} WHERE {parent_narrow} "
            f"AND amount > ALL (SELECT amount FROM {child} WHERE {link})",
        ]
    )


def generate_composed_query(generator: random.Random) -> str:
    """Returns a query in one of the indirect forms that views and query builders produce."""
    child, parent = generator.choice(EDGES)
    key, link = f"{parent}_id", f"{child}.{parent}_id = {parent}.id"
    narrow, wide = generate_narrow_filter(generator, child), generate_wide_filter(generator, child)
    outer = generate_narrow_filter(generator, parent)
    value, time = generator.randrange(ROW_COUNTS[parent]), generator.randrange(END_TIME)
    parents, keys = f"SELECT {parent}.id FROM {parent}", f"SELECT {key} FROM {child}"
    matches = f"SELECT 1 FROM {child} WHERE {link}"
    return generator.choice(
        [
            f"{parents} WHERE NOT (id <> {value})",
            f"{keys} WHERE NOT (created < {time} OR created > {time + 99})",
            f"{keys} WHERE ({narrow}) IS TRUE AND {wide}",
            f"{keys} WHERE created NOT BETWEEN 50 AND {END_TIME - 50}",
            f"{keys} WHERE {key} = '{value}' AND {wide}",
            f"{keys} WHERE created = (SELECT MAX(created) FROM {child})",
            f"{keys} WHERE created > (SELECT MAX(created) - 99 FROM {child})",
            f"{parents} WHERE id IN ({keys} WHERE {narrow} GROUP BY 1 HAVING SUM(amount) > 9)",
            f"{parents} WHERE id IN ({keys} WHERE {narrow} UNION SELECT {value})",
            f"{parents} WHERE id IN ({keys} WHERE id IN (SELECT id FROM {child} WHERE {narrow}))",
            f"{parents} WHERE {outer} AND EXISTS ({matches} AND {wide} LIMIT 1)",
            f"{parents} WHERE EXISTS ({matches} AND {narrow} LIMIT 1)",
            f"{parents} WHERE EXISTS ({matches} AND {narrow} AND amount > {parent}.amount)",
            f"{parents} WHERE {outer} AND (SELECT COUNT(*) FROM {child} WHERE {link}) > 1",
            f"{parents} JOIN (SELECT {value} n UNION ALL SELECT 7) d ON d.n = id",
            f"{parents} JOIN ({keys} WHERE {narrow} UNION {keys} WHERE id = 5) d ON {key} = id",
            f"{parents} JOIN (SELECT DISTINCT {key} FROM {child} WHERE {narrow}) d ON {key} = id",
            f"{parents} RIGHT JOIN {child} ON {link} WHERE {outer}",
            f"{parents} LEFT JOIN {child} ON {link} WHERE {child}.amount + 1 > 5 AND {narrow}",
            f"{parents} LEFT JOIN ({child} JOIN seller s ON s.id = {child}.amount) ON {link} "
            f"WHERE {outer}",
            f"SELECT COUNT(*) FROM ({keys} WHERE {wide} LIMIT 30) d",
            f"SELECT COUNT(*) FROM (SELECT DISTINCT {key} FROM {child} WHERE {wide} LIMIT 30) d",
            f"SELECT id FROM (SELECT * FROM {child} ORDER BY created) {child} WHERE {narrow} "
            "ORDER BY 1",
            f"SELECT id FROM (SELECT * FROM {child} ORDER BY code) d ORDER BY id DESC LIMIT 10",
            f"SELECT id FROM (SELECT id, IF(amount > 5, CONCAT(UPPER(code), 'x'), '') label "
            f"FROM {child} WHERE {wide}) d ORDER BY id LIMIT 10",
        ]
    )


def generate_summary_query(generator: random.Random) -> str:
    child, parent = generator.choice(EDGES)
    key, link = f"{parent}_id", f"{child}.{parent}_id = {parent}.id"
    narrow, wide = generate_narrow_filter(generator, child), generate_wide_filter(generator, child)
    outer = generate_narrow_filter(generator, parent)
    value, time = generator.randrange(ROW_COUNTS[parent]), generator.randrange(END_TIME)
    join = f"FROM {parent} JOIN {child} ON {link}"
    totals = f"(SELECT {key}, COUNT(*) n FROM {child} GROUP BY 1) d"
    events = f"(SELECT id, created FROM {child} UNION ALL SELECT id, created FROM {parent}) e"
    return generator.choice(
        [
            f"SELECT {key}, COUNT(*) FROM {child} GROUP BY 1 HAVING {key} = {value}",
            f"SELECT id, n FROM {parent} LEFT JOIN {totals} ON {key} = id WHERE {outer}",
            f"SELECT * FROM {totals} WHERE {key} > {value} ORDER BY 1 LIMIT 10",
            f"SELECT * FROM {events} WHERE created BETWEEN {time} AND {time + 200}",
            f"SELECT created FROM {events} ORDER BY 1 DESC LIMIT 10",
            f"SELECT state, COUNT(*) FROM {child} WHERE {narrow} GROUP BY state WITH ROLLUP",
            f"SELECT created DIV 100, SUM(amount) FROM {child} WHERE {narrow} GROUP BY 1",
            f"SELECT MAX(created) - MIN(created) FROM {child} WHERE {key} = {value}",
            f"SELECT MIN(id), MAX(id), (SELECT MAX(id) FROM {parent}) FROM {child}",
            f"SELECT MAX({child}.created) {join} WHERE {generator.choice([outer, wide])}",
            f"SELECT {child}.{key} {join} WHERE {wide} ORDER BY 1 DESC LIMIT 10",
            f"SELECT {child}.id {join} WHERE {outer} OR {narrow}",
            f"SELECT {child}.id {join} WHERE {outer} AND {wide} OR {outer} AND {child}.amount = 5",
            f"SELECT {child}.id {join} AND {child}.created > {parent}.created WHERE {outer}",
            f"SELECT c.id FROM {parent} JOIN {child} c ON c.{key} = {parent}.id + 1 WHERE {outer}",
            f"SELECT c.id FROM {parent} JOIN {child} c USING (code) WHERE {outer}",
            f"SELECT created FROM {child} WHERE state IN ('paused', 'banned') ORDER BY 1 LIMIT 10",
            f"SELECT id FROM {child} WHERE {wide} ORDER BY id, amount DESC LIMIT 10",
            f"SELECT id FROM {child} WHERE (state, created) IN (('active', {time}), ('paused', 0))",
            f"SELECT id FROM {child} WHERE {key} = ANY (SELECT id FROM {parent} WHERE {outer})",
        ]
    )


def generate_marketplace_queries(
    generator: random.Random,
    query_generators: Sequence[Callable[[random.Random], str]] = (
        generate_join_query,
        generate_nested_query,
    ),
) -> Iterator[Statement]:
    for name in ROW_COUNTS:
        yield from create_table(generator, name)
    for index in range(300):
        if index == 50:
            yield from analyze_tables(*ROW_COUNTS)
        sql = generator.choice(query_generators)(generator)
        yield Statement(sql, is_ordered="ORDER BY" in sql)
