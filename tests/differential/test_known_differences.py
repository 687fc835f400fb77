"""The answers that are known to differ from those of MySQL 8.4."""

import pytest

from tests.differential.binary_protocol import Parameter
from tests.differential.outcome import connect, execute
from tests.known_bugs import assert_known_bug_fixed, known_bug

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


@known_bug("journal/bugs/open/rare-differences.md")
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
    assert_known_bug_fixed(
        list(outcome.rows) == [(expected,)], f"expected {expected}, got {outcome}"
    )


@known_bug("journal/bugs/open/date-compared-with-text-column.md")
def test_date_equals_the_date_of_a_text_in_the_same_row(connection):
    outcome = execute(connection, "SELECT day = CONCAT(day, ' 10:00:00') FROM t")
    assert not outcome.error
    assert_known_bug_fixed(
        outcome.rows == [(b"1",)], "the time of day takes part in the comparison"
    )


@known_bug("journal/bugs/open/prefix-index-ranges.md")
def test_update_finds_text_whose_unique_prefix_is_mostly_ignorable(connection):
    scanned = execute(connection, "SELECT id FROM t IGNORE INDEX (name) WHERE name = 'eclairs'")
    updated = execute(connection, "UPDATE t SET day = NULL WHERE name = 'eclairs'")
    assert len(scanned.rows) == 1
    assert not updated.error
    assert_known_bug_fixed(updated.affected_rows == 1, "the index misses the row")


@known_bug("journal/bugs/open/joined-update-new-values.md")
def test_outer_joined_table_reads_the_new_row_of_the_first(connection):
    for statement in (
        "CREATE TABLE u (id INT PRIMARY KEY, copy DATE)",
        "INSERT INTO u VALUES (1, NULL)",
        "UPDATE t LEFT JOIN u USING (id) SET day = '2025-01-01', copy = day",
    ):
        assert not execute(connection, statement).error
    rows = execute(connection, "SELECT copy FROM u").rows
    assert_known_bug_fixed(rows == [(b"2025-01-01",)], f"the stored copy is {rows}")


@known_bug("journal/bugs/open/volatile-derived-table.md")
def test_view_computes_a_uuid_for_each_lookup(connection):
    for statement in (
        "INSERT INTO t (id) VALUES (2), (3)",
        "CREATE VIEW tokens AS SELECT id, UUID() AS token FROM t",
        "CREATE TABLE sent (token CHAR(36))",
        "INSERT INTO sent SELECT (SELECT token FROM tokens WHERE id = SIGN(t.id)) FROM t",
    ):
        assert not execute(connection, statement).error
    rows = execute(connection, "SELECT COUNT(DISTINCT token) FROM sent").rows
    assert_known_bug_fixed(rows == [(b"3",)], f"the number of distinct tokens is {rows}")


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param(
            "SELECT @n := @n + 1 FROM u FORCE INDEX (k) WHERE @n < 3 ORDER BY k",
            marks=known_bug("journal/bugs/open/variables-in-subqueries.md"),
        ),
        pytest.param(
            "SELECT ROW_NUMBER() OVER () FROM u GROUP BY k ORDER BY k LIMIT 3",
            marks=known_bug("journal/bugs/open/inherited-order.md", is_deterministic=False),
        ),
    ],
)
def test_rows_are_evaluated_in_index_order(sql, connection):
    for statement in (
        "CREATE TABLE u (id INT PRIMARY KEY, k INT, KEY (k))",
        "INSERT INTO u VALUES " + ", ".join(f"({n}, {n})" for n in range(20)),
        "SET @n = 0",
    ):
        assert not execute(connection, statement).error
    outcome = execute(connection, sql)
    assert not outcome.error
    assert_known_bug_fixed(
        outcome.rows == [(b"1",), (b"2",), (b"3",)], f"the rows are {outcome.rows}"
    )


@known_bug("journal/bugs/open/insert-ignore-parent-order.md")
def test_insert_ignore_into_a_tree_keeps_the_first_duplicate(connection):
    for statement in (
        "CREATE TABLE u (id INT PRIMARY KEY, k INT UNIQUE, parent INT, "
        "FOREIGN KEY (parent) REFERENCES u (id))",
        "INSERT IGNORE INTO u SELECT 1, 1, 3 "
        "UNION ALL SELECT 2, 2, NULL UNION ALL SELECT 3, 2, NULL",
    ):
        assert not execute(connection, statement).error
    outcome = execute(connection, "SELECT id FROM u")
    assert not outcome.error
    assert_known_bug_fixed(outcome.rows == [(b"2",)], f"the rows are {outcome.rows}")
