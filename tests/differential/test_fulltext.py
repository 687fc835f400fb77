"""Compares the words, matches and relevance of full-text searches with MySQL's."""

import random
import re

import pytest

from tests.cluster.harness import query
from tests.differential.outcome import connect, execute

# No prefix of a search starts two of them: MySQL's count of such words depends on its cache.
WORDS = (
    "oak Oak OAK pine chair table lamp café cafe straße größe 1999 x_y the with of a 4k "
    "Ωμέγα 東京都 naïve " + "z" * 84 + " " + "y" * 85
).split()
SEPARATORS = [" "] * 8 + [", ", "-", ".", "'", "\n", " — ", "/"]
PREFIXES = ["pi*", "chai*", "tab*", "l*", "19*", "*lamp"]
OPERATORS = ["", "", "", "+", "+", "-", ">", "<", "~"]


def generate_text(generator, max_word_count, separators=SEPARATORS):
    words = generator.choices(WORDS, k=generator.randint(1, max_word_count))
    return "".join(generator.choice(separators) + word for word in words)[1:]


def generate_boolean_search(generator, depth=0):
    clauses = []
    for _ in range(generator.randint(1, 3)):
        kind = generator.randrange(10)
        if kind in (0, 4, 5) and depth < 3:
            operand = f"({generate_boolean_search(generator, depth + 1)})"
        elif kind == 1:
            operand = f'"{generate_text(generator, 3, " ")}"' + generator.choice(["", "", " @4"])
        elif kind == 2:
            operand = generator.choice(PREFIXES)
        else:
            operand = generate_text(generator, 2 if kind == 3 else 1, "-.'")
        clauses.append(generator.choice(OPERATORS) + operand)
    return " ".join(clauses)


def convert_phrase_to_lower_case(phrase):
    """In a binary collation, MySQL finds no phrase of several words that has a capital letter."""
    is_proximity_search = not phrase[0].endswith('"')
    return phrase[0].lower() if " " in phrase[0] and not is_proximity_search else phrase[0]


def create_documents(port, collation, rows, is_mysql):
    connection = connect(port)
    query(connection, "DROP DATABASE IF EXISTS fulltext_test")
    query(connection, f"CREATE DATABASE fulltext_test COLLATE {collation}")
    query(connection, "USE fulltext_test")
    query(connection, "CREATE TABLE d (id INT PRIMARY KEY, a TEXT, b TEXT, FULLTEXT (a, b))")
    values = [f"({i}, X'{a.encode().hex()}', X'{b.encode().hex()}')" for i, (a, b) in rows]
    query(connection, f"INSERT INTO d VALUES {','.join(values)}")
    if is_mysql:
        # After a phrase, MySQL's prefixes miss the words that are still in its cache.
        query(connection, "SET GLOBAL innodb_optimize_fulltext_only = ON")
        query(connection, "OPTIMIZE TABLE d")
        query(connection, "SET GLOBAL innodb_optimize_fulltext_only = OFF")
        query(connection, "ANALYZE TABLE d")  # Its scores use the estimated row count.
    return connection


def find_differences(ports, collation, rows, statements):
    answers = []
    for port in ports:
        with create_documents(port, collation, rows, port == ports[0]) as connection:
            outcomes = [execute(connection, sql) for sql in statements]
            answers.append([(outcome.error, set(outcome.rows)) for outcome in outcomes])
            query(connection, "DROP DATABASE fulltext_test")
    assert sum(bool(found) for _, found in answers[0]) > len(statements) / 3
    return [
        (
            sql,
            expected[0],
            actual[0],
            sorted(expected[1] - actual[1])[:3],
            sorted(actual[1] - expected[1])[:3],
        )
        for sql, expected, actual in zip(statements, *answers, strict=True)
        if expected != actual
    ]


@pytest.mark.parametrize("suffix", ["0900_ai_ci", "unicode_ci", "general_ci", "bin"])
def test_searches_equal_those_of_mysql(suffix, mysql_port, cluster):
    generator = random.Random(1)
    rows = [(i, (generate_text(generator, 3), generate_text(generator, 9))) for i in range(60)]
    statements = []
    for index in range(300):
        is_boolean = index % 3 != 0
        search = generate_boolean_search(generator) if is_boolean else generate_text(generator, 4)
        if suffix == "bin":
            search = re.sub(r'"[^"]*"(?: @4)?', convert_phrase_to_lower_case, search)
        literal = search.replace("'", "''")
        match = f"MATCH (a, b) AGAINST ('{literal}'{' IN BOOLEAN MODE' * is_boolean})"
        statements.append(f"SELECT id, ROUND({match}, 4) FROM d WHERE {match}")
    ports = [mysql_port, cluster.mysql_ports[0]]
    assert not find_differences(ports, f"utf8mb4_{suffix}", rows, statements)


def test_word_characters_equal_those_of_mysql(mysql_port, cluster):
    code_points = [*range(1, 0x3400), *range(0x3400, 0xD800, 7), *range(0xF900, 0x10100)]
    rows = [(code_point, (f"left{chr(code_point)}right", "")) for code_point in code_points]
    statements = ["SELECT id FROM d WHERE MATCH (a, b) AGAINST ('right')"]
    ports = [mysql_port, cluster.mysql_ports[0]]
    assert not find_differences(ports, "utf8mb4_0900_ai_ci", rows, statements)


def test_word_with_a_dotted_capital_i_is_found_in_lower_case(mysql_port, cluster):
    rows = [(1, ("İzmir port", "")), (2, ("oak", "")), (3, ("izmir İZMİR", "")), (4, ("ízmir", ""))]
    searches = ["izmir", "İzmir", "İzmir izmir", "izm*", '"izmir port"', "+oak -İZMİR"]
    matches = [f"MATCH (a, b) AGAINST ('{search}' IN BOOLEAN MODE)" for search in searches]
    statements = [f"SELECT id, ROUND({match}, 4) FROM d WHERE {match}" for match in matches]
    ports = [mysql_port, cluster.mysql_ports[0]]
    assert not find_differences(ports, "utf8mb4_0900_as_ci", rows, statements)


def test_row_whose_lowered_relevance_is_zero_is_not_found(mysql_port, cluster):
    """A word in a tenth of the rows adds 1 for each occurrence, and < subtracts 1."""
    rows = [(0, ("lamp oak", "")), (1, ("lamp lamp", ""))] + [
        (i, ("oak", "")) for i in range(2, 20)
    ]
    statements = [
        f"SELECT id FROM d WHERE MATCH (a, b) AGAINST ({search} IN BOOLEAN MODE)"
        for search in ("'lamp'", "'<lamp'", "'>lamp'", "CONCAT('<', 'lamp')", "'lamp ~oak'")
    ]
    ports = [mysql_port, cluster.mysql_ports[0]]
    assert not find_differences(ports, "utf8mb4_0900_ai_ci", rows, statements)
