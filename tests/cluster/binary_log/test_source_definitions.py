"""A channel uses the definitions of its source for what row events do not show."""

import time

import pytest

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    wait_for_channel_error,
    wait_for_replica,
)
from tests.cluster.binary_log.test_channel_differences import run_statements
from tests.cluster.harness import query, wait_until
from tests.known_bugs import assert_known_bug_fixed, known_bug

UNREADABLE_DEFINITION_BUG = known_bug("journal/bugs/open/channel-misses-differences-of-tables.md")
ACCESS_CASES = [True, pytest.param(False, marks=UNREADABLE_DEFINITION_BUG)]
CASCADING_KEY = "FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE ON UPDATE CASCADE"


def allow_reading_definitions(source, database):
    query(source, f"GRANT REFERENCES ON {database}.* TO reader")


def create_different_table(source, connection, source_columns, columns):
    query(source, f"CREATE TABLE t ({source_columns})")
    wait_for_replica(connection, source)
    run_statements(connection, "DROP TABLE t", f"CREATE TABLE t ({columns})")


@pytest.mark.parametrize("can_read_definitions", ACCESS_CASES)
@pytest.mark.parametrize(
    ("columns", "reason"),
    [
        ("kind ENUM('b', 'a'), low INT, high INT", "another type"),
        ("kind ENUM('a', 'b'), high INT, low INT", "another position"),
    ],
)
def test_table_that_was_created_with_another_order_stops_the_channel(
    source, connection, database, columns, reason, can_read_definitions
):
    if can_read_definitions:
        allow_reading_definitions(source, database)
    source_columns = "kind ENUM('a', 'b'), low INT, high INT"
    create_different_table(source, connection, source_columns, columns)
    run_statements(source, "INSERT INTO t VALUES ('a', 1, 2)", "CREATE TABLE unrelated (id INT)")
    assert_known_bug_fixed(reason in wait_for_channel_error(connection, source), "it continues")
    assert query(connection, "SELECT * FROM t") == []
    run_statements(
        connection, "DROP TABLE t", f"CREATE TABLE t ({source_columns})", "START REPLICA"
    )
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_differences_that_keep_the_values_pass(source, connection, database):
    allow_reading_definitions(source, database)
    members = r"'é', 'it''s', 'a\\b', 'x\ny', 'ł'"
    create_different_table(
        source,
        connection,
        f"`a``b` INT, kind ENUM({members}), icon SET('🌳', 'a'), raw ENUM('é') CHARSET binary,"
        " city ENUM('Zürich', '€') CHARSET latin1, old_name INT",
        f"`A``B` BIGINT, kind ENUM({members}, 'z'), icon SET('🌳', 'a'),"
        " raw ENUM('é') CHARSET binary, city ENUM('Zürich', '€'), new_name INT",
    )
    query(source, "INSERT INTO t VALUES (1, 3, 1, 1, 2, 5)")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


def test_definition_that_is_newer_than_a_row_passes(source, connection, database):
    allow_reading_definitions(source, database)
    query(connection, "STOP REPLICA")
    run_statements(
        source,
        "CREATE TABLE parent (id INT PRIMARY KEY, kind ENUM('a', 'b'))",
        f"CREATE TABLE child (id INT, {CASCADING_KEY})",
        "INSERT INTO parent VALUES (1, 'a'), (2, 'b')",
        "INSERT INTO child VALUES (1), (2)",
        "DELETE FROM parent WHERE id = 1",
        "ALTER TABLE parent MODIFY kind ENUM('b', 'a') FIRST",
        "ALTER TABLE child DROP FOREIGN KEY child_ibfk_1",
        "ALTER TABLE child ENGINE = MyISAM",
        "INSERT INTO parent VALUES ('a', 3)",
    )
    query(connection, "START REPLICA")
    wait_for_replica(connection, source)
    assert_equal_rows(source, connection, database)


@pytest.mark.parametrize("limit", ["column privilege", "connection count"])
def test_account_that_cannot_read_a_whole_definition_passes(source, connection, database, limit):
    query(source, "CREATE TABLE t (low INT, high INT)")
    wait_for_replica(connection, source)
    query(source, "GRANT REFERENCES (high) ON t TO reader")
    query(source, f"ALTER USER reader WITH MAX_USER_CONNECTIONS {limit == 'connection count':d}")
    run_statements(connection, "STOP REPLICA", "START REPLICA")
    try:
        query(source, "INSERT INTO t VALUES (1, 2)")
        wait_for_replica(connection, source)
    finally:
        query(source, "ALTER USER reader WITH MAX_USER_CONNECTIONS 0")
    assert_equal_rows(source, connection, database)


def test_definitions_are_read_after_a_failed_connection(source, connection, database):
    allow_reading_definitions(source, database)
    create_different_table(source, connection, "low INT, high INT", "high INT, low INT")
    query(source, "SET GLOBAL max_connections = 1")
    try:
        query(source, "INSERT INTO t VALUES (1, 1)")
        wait_for_replica(connection, source)
    finally:
        query(source, "SET GLOBAL max_connections = DEFAULT")

    def write_and_get_error():
        query(source, "INSERT INTO t VALUES (1, 1)")
        return wait_for_channel_error(connection, source)

    assert "another position" in wait_until(write_and_get_error, "the channel to stop")


@pytest.mark.parametrize("statement", ["ANALYZE TABLE t", "GRANT SELECT ON t TO reader"])
def test_later_statement_that_keeps_the_definition_does_not_hide_a_difference(
    source, connection, database, statement
):
    allow_reading_definitions(source, database)
    create_different_table(source, connection, "low INT, high INT", "high INT, low INT")
    query(connection, "STOP REPLICA")
    run_statements(source, "INSERT INTO t VALUES (1, 2)", statement)
    query(connection, "START REPLICA")
    assert "another position" in wait_for_channel_error(connection, source)
    assert query(connection, "SELECT * FROM t") == []


def test_connection_of_a_busy_channel_outlasts_net_write_timeout(source, connection):
    """Each new connection would search the backlog again. Here a row lock blocks the channel."""
    query(source, "CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB)")
    query(source, "INSERT INTO t VALUES (0, REPEAT('x', 500000))")
    wait_for_replica(connection, source)
    query(source, "SET GLOBAL net_write_timeout = 1")
    try:
        run_statements(connection, "STOP REPLICA", "START REPLICA")
        query(source, "UPDATE t SET id = id + 1")
        wait_for_replica(connection, source)
    finally:
        query(source, "SET GLOBAL net_write_timeout = DEFAULT")
    select = "SELECT MAX(id) FROM information_schema.processlist WHERE command LIKE 'Binlog Dump%'"
    connection_id = query(source, select)
    run_statements(connection, "BEGIN", "SELECT id FROM t FOR UPDATE")
    for _ in range(40):
        query(source, "UPDATE t SET id = id + 1")
    time.sleep(3)
    query(connection, "COMMIT")
    wait_for_replica(connection, source)
    assert query(source, select) == connection_id


def create_myisam_child(source, connection):
    query(source, "CREATE TABLE parent (id INT PRIMARY KEY)")
    query(source, "CREATE TABLE child (id INT) ENGINE = MyISAM")
    wait_for_replica(connection, source)
    query(connection, f"ALTER TABLE child ADD {CASCADING_KEY}")
    run_statements(
        source, "INSERT INTO parent VALUES (1), (2), (3)", "INSERT INTO child VALUES (1), (2)"
    )
    wait_for_replica(connection, source)


def change_parents(source, connection):
    """Returns whether the child has kept its rows."""
    run_statements(source, "DELETE FROM parent WHERE id = 1", "UPDATE parent SET id = id + 10")
    wait_for_replica(connection, source)
    return query(connection, "SELECT id FROM child ORDER BY id") == [(1,), (2,)]


def test_myisam_child_that_the_log_has_shown_keeps_its_rows(source, connection):
    create_myisam_child(source, connection)
    assert change_parents(source, connection)


@pytest.mark.parametrize("can_read_definitions", ACCESS_CASES)
def test_myisam_child_keeps_its_rows_after_a_restart(
    source, connection, database, can_read_definitions
):
    if can_read_definitions:
        allow_reading_definitions(source, database)
    create_myisam_child(source, connection)
    run_statements(connection, "STOP REPLICA", "START REPLICA")
    assert_known_bug_fixed(change_parents(source, connection), "the cascade has changed the child")


def test_cascade_to_a_myisam_child_beside_an_innodb_child_stops_the_channel(source, connection):
    create_myisam_child(source, connection)
    run_statements(
        source,
        f"CREATE TABLE sibling (id INT, {CASCADING_KEY})",
        "INSERT INTO sibling VALUES (1), (3)",
        "DELETE FROM parent WHERE id = 3",
    )
    wait_for_replica(connection, source)
    assert query(connection, "SELECT id FROM sibling") == [(1,)]
    query(source, "DELETE FROM parent WHERE id = 1")
    assert "ignores foreign keys" in wait_for_channel_error(connection, source)
    assert query(connection, "SELECT COUNT(*) FROM child") == [(2,)]
