"""Changes after which a replica or a channel could have other rows than its source, or stop."""

import pytest

from tests.cluster.binary_log.replica import assert_equal_rows, wait_for_replica
from tests.cluster.harness import query, wait_until
from tests.known_bugs import assert_known_bug_fixed, known_bug

TABLE_COPY_BUG = known_bug("journal/bugs/open/some-table-copies-are-not-recognized.md")
# InnoDB adds or drops columns instantly only this many times, unless it rebuilds the table.
MAX_ROW_VERSION_COUNT = 64


def list_indexes(server):
    select = (
        "SELECT index_name, column_name, is_visible FROM information_schema.statistics"
        " WHERE table_schema = DATABASE()"
    )
    return sorted(query(server, select))


def compare_stored_column(source, target, change, row_version_count, keys="PRIMARY KEY (id)"):
    for statement in [
        "CREATE TABLE t (id INT NOT NULL, n INT, a INT AS (id + 1), b INT AS (id + 2),"
        " at TIMESTAMP DEFAULT NOW(), local_time DATETIME AS (at) STORED,"
        f" code VARCHAR(9) DEFAULT '', KEY by_sum ((id + 3)), {keys})",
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


SECOND_EXPRESSION = "PRIMARY KEY (id), KEY by_n (n), KEY by_double ((id * 2))"
UNIQUE_KEYS = "m INT NOT NULL DEFAULT 0, UNIQUE by_id (id), UNIQUE by_m (m)"
INDEX_CASES = [
    (SECOND_EXPRESSION, "RENAME KEY by_sum TO renamed"),
    (SECOND_EXPRESSION, "RENAME KEY by_double TO renamed"),
    (SECOND_EXPRESSION, "ADD KEY by_half ((id DIV 2))"),
    (SECOND_EXPRESSION, "ADD KEY by_third ((id DIV 3))"),
    (UNIQUE_KEYS, "DROP KEY by_id, ADD KEY by_id (id)"),
    (UNIQUE_KEYS, "DROP KEY by_id, ADD UNIQUE by_id (id, m)"),
]
REUSED_INDEX_NAME = (SECOND_EXPRESSION, "DROP KEY by_n, RENAME KEY by_double TO by_n")


@pytest.mark.parametrize(
    ("keys", "change"), [*INDEX_CASES, pytest.param(*REUSED_INDEX_NAME, marks=TABLE_COPY_BUG)]
)
def test_replica_keeps_a_stored_column_equal_after_an_index_change(
    connection, replica, keys, change
):
    compare_stored_column(connection, replica, change, 0, keys)


@pytest.mark.parametrize(("keys", "change"), [*INDEX_CASES, REUSED_INDEX_NAME])
def test_channel_keeps_a_stored_column_equal_after_an_index_change(
    source, connection, keys, change
):
    compare_stored_column(source, connection, change, 0, keys)


@pytest.mark.parametrize(
    "change", ["ALTER INDEX by_n INVISIBLE", "MODIFY title VARCHAR(40), ADD FULLTEXT (body)"]
)
def test_replica_has_the_indexes_of_the_cluster(connection, replica, change):
    query(
        connection,
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, title VARCHAR(20), body TEXT,"
        " KEY by_n (n), FULLTEXT (title))",
    )
    query(connection, f"ALTER TABLE t {change}")
    wait_for_replica(replica, connection)
    assert list_indexes(replica) == list_indexes(connection)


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
    assert list_indexes(replica) == list_indexes(connection)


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


RARE_VALUE_BUG = known_bug("journal/bugs/open/rare-values-differ-in-replication.md")


@RARE_VALUE_BUG
@pytest.mark.parametrize(
    "definition", ["YEAR AS (at) STORED", "DATE AS (STR_TO_DATE(text, '%Y-%m-%d')) STORED"]
)
def test_replica_computes_the_same_stored_date(connection, replica, definition):
    for statement in [
        f"CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP, text CHAR(10), value {definition})",
        "SET sql_mode = 'NO_ZERO_DATE,NO_ZERO_IN_DATE'",
        "INSERT INTO t (id, at, text) VALUES (1, '2024-01-01', '2024-00-00')",
    ]:
        query(connection, statement)
    wait_for_replica(replica, connection)
    select = "SELECT CONCAT(value) FROM t"
    expected, actual = query(connection, select), query(replica, select)
    assert_known_bug_fixed(actual == expected, f"the replica has {actual} instead of {expected}")


@RARE_VALUE_BUG
def test_channel_stores_a_member_that_its_character_set_lacks(source, connection):
    query(source, "CREATE TABLE t (id INT PRIMARY KEY, value ENUM('ł', 'b') CHARSET latin1)")
    query(source, "INSERT INTO t VALUES (1, 1)")
    wait_for_replica(connection, source)
    expected, actual = (query(server, "SELECT value FROM t") for server in (source, connection))
    assert_known_bug_fixed(actual == expected, f"the channel has {actual} instead of {expected}")
