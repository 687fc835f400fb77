"""The answers that are known to differ from those of MySQL 8.4."""

import pytest

from tests.differential.binary_protocol import Parameter
from tests.differential.outcome import connect, execute
from tests.known_bugs import expect_promise, known_bug

SETUP = [
    "CREATE REFERENCE TABLE t (id INT PRIMARY KEY, day DATE, name VARCHAR(20), UNIQUE (name(5)))",
    "INSERT INTO t VALUES (1, '2024-02-29', '\u200b\u200b\u200b\u200beclairs')",
]


@pytest.fixture
def connection(cluster, database):
    """Unlike the shared fixture, it returns the bytes of each value."""
    with connect(cluster.mysql_ports[0]) as raw_connection:
        raw_connection.select_db(database)
        for statement in SETUP:
            assert not execute(raw_connection, statement).error
        yield raw_connection


@known_bug("journal/bug-rare-differences.md")
@pytest.mark.parametrize(
    ("expression", "parameter", "expected"),
    [
        ("NULLIF(?, 1.5)", Parameter("STRING", "abc"), b"abc"),
        ("CAST(IFNULL(?, ?) AS TIME)", Parameter("LONG", "-100"), None),
    ],
)
def test_mistyped_parameter_gives_the_value_of_mysql(expression, parameter, expected, connection):
    outcome = execute(
        connection, f"SELECT {expression} FROM t", [parameter] * expression.count("?")
    )
    assert not outcome.error
    expect_promise(list(outcome.rows) == [(expected,)], f"expected {expected}, got {outcome}")


@known_bug("journal/bug-prefix-index-ranges.md")
def test_update_finds_text_whose_unique_prefix_is_mostly_ignorable(connection):
    scanned = execute(connection, "SELECT id FROM t IGNORE INDEX (name) WHERE name = 'eclairs'")
    updated = execute(connection, "UPDATE t SET day = NULL WHERE name = 'eclairs'")
    assert len(scanned.rows) == 1
    assert not updated.error
    expect_promise(updated.affected_rows == 1, "the index misses the row")


def make_write_case(slug: str, statements: list[str], expected: bytes):
    return pytest.param(statements, expected, marks=known_bug(f"journal/bug-{slug}.md"), id=slug)


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        make_write_case(
            "joined-update-new-values",
            [
                "CREATE TABLE u (id INT PRIMARY KEY, value DATE)",
                "INSERT INTO u VALUES (1, NULL)",
                "UPDATE t LEFT JOIN u USING (id) SET day = '2025-01-01', value = day",
            ],
            b"2025-01-01",
        ),
        make_write_case(
            "unique-key-order",
            [
                "CREATE TABLE u (a INT UNIQUE, b INT NOT NULL UNIQUE, value INT PRIMARY KEY)",
                "ALTER TABLE u MODIFY b INT NULL",
                "REPLACE INTO u VALUES (1, 1, 1), (2, 2, 2)",
                "INSERT INTO u VALUES (1, 2, 3) ON DUPLICATE KEY UPDATE value = value + 10",
            ],
            b"12",
        ),
    ],
)
def test_write_stores_the_value_of_mysql(statements, expected, connection):
    for statement in statements:
        assert not execute(connection, statement).error
    rows = execute(connection, "SELECT MAX(value) FROM u").rows
    expect_promise(rows == [(expected,)], f"expected {expected}, got {rows}")
