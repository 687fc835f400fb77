"""Changes after which a replica or a channel could have other rows than its source, or stop."""

import pytest

from tests.cluster.binary_log.replica import assert_equal_rows, wait_for_replica
from tests.cluster.harness import query, wait_until
from tests.known_bugs import assert_known_bug_fixed, known_bug

TABLE_COPY_BUG = known_bug("journal/bugs/open/some-table-copies-are-not-recognized.md")
# InnoDB adds or drops columns instantly only this many times, unless it rebuilds the table.
MAX_ROW_VERSION_COUNT = 64


def compare_stored_column(source, target, change, row_version_count):
    for statement in [
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, a INT AS (id + 1), b INT AS (id + 2),"
        " at TIMESTAMP DEFAULT NOW(), local_time DATETIME AS (at) STORED,"
        " code VARCHAR(9) DEFAULT '', KEY by_sum ((id + 3)))",
        *(f"ALTER TABLE t ADD c{index} INT" for index in range(row_version_count)),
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


CHANGE_CASES = [
    ("MODIFY b INT AS (id + 2) FIRST", 0),
    ("MODIFY n INT NOT NULL", 0),
    ("MODIFY n INT NOT NULL, MODIFY code VARCHAR(9) COLLATE utf8mb4_bin", 0),
    ("MODIFY code VARCHAR(9) COLLATE utf8mb4_bin NOT NULL", 0),
    ("RENAME KEY by_sum TO renamed", 0),
    ("ALTER INDEX by_sum INVISIBLE", 0),
    ("DROP PRIMARY KEY, ADD PRIMARY KEY (n)", 0),
    pytest.param("ADD x INT FIRST", MAX_ROW_VERSION_COUNT, marks=TABLE_COPY_BUG),
]


@pytest.mark.parametrize(("change", "row_version_count"), CHANGE_CASES)
def test_replica_keeps_a_stored_column_equal(connection, replica, change, row_version_count):
    compare_stored_column(connection, replica, change, row_version_count)


@pytest.mark.parametrize(("change", "row_version_count"), CHANGE_CASES)
def test_channel_keeps_a_stored_column_equal(source, connection, change, row_version_count):
    compare_stored_column(source, connection, change, row_version_count)


@pytest.mark.parametrize(
    "change",
    [
        "RENAME COLUMN a TO renamed",
        "RENAME KEY by_a TO renamed",
        "DROP KEY by_c, RENAME KEY by_a TO by_c",
        "RENAME COLUMN a TO b, RENAME COLUMN b TO a",
        "ALTER INDEX by_c INVISIBLE",
    ],
)
def test_replica_keeps_a_unique_key_that_stands_in_for_the_primary_key(
    connection, database, replica, change
):
    query(
        connection,
        "CREATE TABLE t (c INT, a INT NOT NULL, b INT NOT NULL, note TEXT,"
        " UNIQUE by_a (a), UNIQUE by_b (b), KEY by_c (c))",
    )
    query(connection, "INSERT INTO t VALUES (1, 2, 3, 'x'), (4, 5, 1, 'y')")
    query(connection, f"ALTER TABLE t {change}")
    query(connection, "UPDATE t SET note = 'z' WHERE c = 1")
    wait_for_replica(replica, connection)
    assert_equal_rows(connection, replica, database)
    select = (
        "SELECT index_name, column_name, is_visible FROM information_schema.statistics"
        " WHERE table_schema = DATABASE()"
    )
    assert sorted(query(replica, select)) == sorted(query(connection, select))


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
