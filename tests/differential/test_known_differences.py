"""The answers that are known to differ from those of MySQL 8.4."""

import pytest

from tests.cluster.harness import query
from tests.differential.binary_protocol import Parameter
from tests.differential.outcome import connect, execute
from tests.known_bugs import expect_promise, known_bug

SETUP = [
    "CREATE TABLE t (id INT PRIMARY KEY, day DATE, name VARCHAR(20), KEY (name(5)))",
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
        ("FIELD(CAST(day AS DATETIME), ?)", Parameter("DATETIME", "2024-02-29 00:00:00"), b"1"),
        ("CAST(IFNULL(?, ?) AS TIME)", Parameter("LONG", "-100"), None),
    ],
)
def test_mistyped_parameter_gives_the_value_of_mysql(expression, parameter, expected, connection):
    outcome = execute(
        connection, f"SELECT {expression} FROM t", [parameter] * expression.count("?")
    )
    assert not outcome.error
    expect_promise(list(outcome.rows) == [(expected,)], f"expected {expected}, got {outcome}")


@known_bug("journal/bug-date-compared-with-text-column.md")
def test_date_equals_the_date_of_a_text_in_the_same_row(connection):
    outcome = execute(connection, "SELECT day = CONCAT(day, ' 10:00:00') FROM t")
    assert not outcome.error
    expect_promise(outcome.rows == [(b"1",)], "the time of day takes part in the comparison")


@known_bug("journal/bug-upsert-reads-own-writes.md")
def test_filtered_maximum_of_an_upsert_includes_its_earlier_rows(connection):
    for statement in (
        "CREATE TABLE scores (id INT PRIMARY KEY, team INT, n INT, KEY (n))",
        "CREATE TABLE news (position INT PRIMARY KEY, score_id INT, points INT)",
        "INSERT INTO scores VALUES (1, 1, 10)",
        "INSERT INTO news VALUES (1, 7, 500), (2, 1, 0)",
        "INSERT INTO scores SELECT score_id, 1, points FROM news ORDER BY position "
        "ON DUPLICATE KEY UPDATE n = (SELECT MAX(n) FROM scores other WHERE team = 1)",
    ):
        assert not execute(connection, statement).error
    rows = execute(connection, "SELECT n FROM scores WHERE id = 1").rows
    expect_promise(rows == [(b"500",)], f"the stored maximum is {rows}")


@known_bug("journal/bug-prefix-index-ranges.md")
def test_update_finds_text_whose_prefix_is_mostly_ignorable(connection):
    scanned = execute(connection, "SELECT id FROM t IGNORE INDEX (name) WHERE name = 'eclairs'")
    updated = execute(connection, "UPDATE t SET day = NULL WHERE name = 'eclairs'")
    assert len(scanned.rows) == 1
    assert not updated.error
    expect_promise(updated.affected_rows == 1, "the index misses the row")


@known_bug("journal/bug-repeated-hour-splits-groups.md")
def test_rows_of_a_repeated_local_time_are_ordered(connection):
    keys = "PRIMARY KEY (region, taken, n), SHARD KEY (region)"
    query(connection, f"CREATE TABLE log (region INT, taken TIMESTAMP, n INT, {keys})")
    query(connection, "INSERT log VALUES (1, '2024-10-27 00:30', 2), (1, '2024-10-27 01:30', 1)")
    query(connection, "SET time_zone = 'Europe/Berlin'")
    condition = "region = 1 AND taken = '2024-10-27 02:30:00'"
    rows = query(connection, f"SELECT n FROM log WHERE {condition} ORDER BY n")
    expect_promise(rows == sorted(rows), f"ORDER BY n returned {rows}")


@known_bug("journal/bug-ambiguous-shard-key.md")
def test_shard_key_is_searched_by_a_repeated_local_time(connection):
    query(connection, "CREATE TABLE events (taken TIMESTAMP PRIMARY KEY)")
    query(connection, "SET time_zone = 'Europe/Berlin'")
    outcome = execute(connection, "SELECT * FROM events WHERE taken = '2024-10-27 02:30:00'")
    expect_promise(outcome.error != 1235, outcome.message)
    assert not outcome.error
