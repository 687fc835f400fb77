"""Changes after which a replica or a channel could have other rows than its source, or stop."""

import pytest

from tests.cluster.binary_log.replica import (
    follow_cluster,
    get_position,
    wait_for_channel_error,
    wait_for_replica,
)
from tests.cluster.harness import query, wait_until
from tests.known_bugs import assert_known_bug_fixed, known_bug

TABLE_COPY_BUG = known_bug("journal/bugs/open/some-table-copies-are-not-recognized.md")
MOVE_OF_VIRTUAL_COLUMN = "MODIFY b INT AS (id + 2) FIRST"


@pytest.fixture
def replica(cluster, connection, database, mysql):
    """A MySQL server with an empty `database` that follows the cluster for one test."""
    query(mysql, f"CREATE DATABASE {database}")
    mysql.select_db(database)
    missing_gtids = "CONCAT('+', GTID_SUBTRACT(%s, @@gtid_executed))"
    query(mysql, f"SET GLOBAL gtid_purged = {missing_gtids}", get_position(connection)[2])
    follow_cluster(mysql, cluster, 0)
    yield mysql
    query(mysql, "STOP REPLICA")
    query(mysql, "RESET REPLICA ALL")


def compare_stored_column(source, target, change):
    for statement in [
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, a INT AS (id + 1), b INT AS (id + 2),"
        " at TIMESTAMP, local_time DATETIME AS (at) STORED)",
        "SET time_zone = '+09:00'",
        "INSERT INTO t (id, n, at) VALUES (1, 1, '2020-01-01')",
        "SET time_zone = '+01:00'",
        f"ALTER TABLE t {change}",
        "SET time_zone = DEFAULT",
    ]:
        query(source, statement)
    wait_for_replica(target, source)
    expected, actual = (query(server, "SELECT local_time FROM t") for server in (source, target))
    assert_known_bug_fixed(actual == expected, f"the target has {actual} instead of {expected}")


@pytest.mark.parametrize(
    "change",
    [
        pytest.param(MOVE_OF_VIRTUAL_COLUMN, marks=TABLE_COPY_BUG),
        "MODIFY n INT NOT NULL",
        "DROP PRIMARY KEY, ADD PRIMARY KEY (n)",
    ],
)
def test_replica_keeps_a_stored_column_equal(connection, replica, change):
    compare_stored_column(connection, replica, change)


@TABLE_COPY_BUG
def test_channel_keeps_a_stored_column_equal(source, connection):
    compare_stored_column(source, connection, MOVE_OF_VIRTUAL_COLUMN)


@known_bug("journal/bugs/open/signed-subtraction-stops-replica.md")
def test_replica_accepts_a_negative_difference_of_unsigned_columns(connection, replica):
    query(connection, "SET sql_mode = NO_UNSIGNED_SUBTRACTION")
    query(connection, "CREATE TABLE t (a INT UNSIGNED, b INT UNSIGNED, d INT AS (a - b) STORED)")
    wait_for_replica(replica, connection)
    query(connection, "INSERT INTO t (a, b) VALUES (1, 2)")
    select_error = (
        "SELECT last_error_number FROM performance_schema.replication_applier_status_by_worker"
        " WHERE last_error_number != 0"
    )
    result = wait_until(
        lambda: query(replica, select_error) or query(replica, "SELECT d FROM t"),
        "the replica to apply the row or stop",
    )
    assert_known_bug_fixed(result != [(1690,)], "the replica stops with error 1690")
    assert result == [(-1,)]


@known_bug("journal/bugs/open/channel-misses-differences-of-tables.md")
def test_channel_keeps_the_rows_of_a_myisam_child(source, connection):
    query(source, "CREATE TABLE parent (id INT PRIMARY KEY)")
    query(source, "CREATE TABLE child (id INT) ENGINE = MyISAM")
    wait_for_replica(connection, source)
    cascading_key = "FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE"
    query(connection, f"ALTER TABLE child ADD {cascading_key}")
    for table in ("parent", "child"):
        query(source, f"INSERT INTO {table} VALUES (1)")
    query(source, "DELETE FROM parent")
    has_stopped = wait_for_channel_error(connection, source)
    rows = query(connection, "SELECT id FROM child")
    assert_known_bug_fixed(has_stopped or rows == [(1,)], f"the child has {rows}")
