"""The answers that are known to differ from those of MySQL 8.4, or between access paths."""

import pytest

from tests.differential.binary_protocol import Parameter
from tests.differential.outcome import connect, execute
from tests.known_bugs import expect_promise, known_bug

SETUP = [
    "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, state ENUM('new', 'paid'), "
    "weight FLOAT(7,2), code CHAR(1) COLLATE latin1_bin, n INT, tags SET('', 'a'))",
    "INSERT INTO t VALUES (1, 'new', 1.5, 'é', 0, 1), (2, 'paid', 1.5, '€', 0, 1)",
]


@pytest.fixture
def connection(cluster, database):
    """Unlike the shared fixture, it returns the bytes of each value."""
    with connect(cluster.mysql_ports[0]) as raw_connection:
        raw_connection.select_db(database)
        yield raw_connection


@known_bug("journal/bug-rare-differences.md")
@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (
            "SELECT COUNT(*) FROM (SELECT state FROM t UNION SELECT state FROM t) d "
            "WHERE state = 2",
            b"1",
        ),
        ("SELECT weight FROM t UNION SELECT 'a' ORDER BY 1", b"1.5"),
        ("SELECT id FROM t ORDER BY code", b"2"),
        ("SELECT tags + 0 FROM t", b"1"),
        ("SELECT (1, (2, 3)) = (1, (2, 3))", b"1"),
        ("""UPDATE t SET n = JSON_EXTRACT('"12.5"', '$')""", 3156),
        ("SELECT id, n FROM t GROUP BY id WITH ROLLUP", 1055),
        ("DELETE FROM t WHERE id = 'undefined'", 1292),
        ("SELECT id FROM t WHERE code = '😀'", 1267),
        ("UPDATE t SET id = DEFAULT WHERE id = 1", 0),
    ],
)
def test_first_value_or_error_equals_that_of_mysql(sql, expected, connection):
    for statement in SETUP:
        assert not execute(connection, statement).error
    outcome = execute(connection, sql)
    actual = outcome.rows[0][0] if outcome.rows else outcome.error
    expect_promise(actual == expected, f"expected {expected}, got {actual}")


@known_bug("journal/bug-rare-differences.md")
@pytest.mark.parametrize(
    ("sql", "text", "expected"),
    [
        ("SELECT BIT_OR(?) FROM t", str(2**64 - 1), b"18446744073709551615"),
    ],
)
def test_text_parameter_gives_the_value_of_mysql(sql, text, expected, connection):
    for statement in SETUP:
        assert not execute(connection, statement).error
    outcome = execute(connection, sql, [Parameter("STRING", text)])
    expect_promise(list(outcome.rows) == [(expected,)], f"expected {expected}, got {outcome}")


@known_bug("journal/bug-prefix-index-ranges.md")
@pytest.mark.parametrize(
    ("index", "stored", "searched"),
    [("KEY", "cafe\u0301 noir", "café noir"), ("UNIQUE", "straße", "strasse")],
)
def test_equality_finds_all_rows_through_a_prefix_index(index, stored, searched, connection):
    for statement in (
        f"CREATE REFERENCE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), {index} (name(5)))",
        f"INSERT INTO t VALUES (1, '{stored}')",
    ):
        assert not execute(connection, statement).error
    scanned, found = (
        execute(connection, f"SELECT id FROM t {hint} INDEX (name) WHERE name = '{searched}'")
        for hint in ("IGNORE", "FORCE")
    )
    assert len(scanned.rows) == 1
    assert not found.error
    expect_promise(found.rows == scanned.rows, "the index misses the row")
