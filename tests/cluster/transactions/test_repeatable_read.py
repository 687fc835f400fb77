"""The rows that a transaction has written replace those of its snapshot, through every index."""

import pytest

from tests.cluster.harness import create_large_table, query

LAYOUTS = [
    "TABLE t ({}, KEY (k))",
    "TABLE t ({}, GLOBAL KEY (k))",
    "TABLE t ({}, UNIQUE KEY (k))",
    "TABLE t ({}, UNIQUE KEY (k), SHARD KEY (k))",
    "REFERENCE TABLE t ({}, UNIQUE KEY (k))",
]
MOVE = "UPDATE t SET k = 3 WHERE id = 1"
FIRST_ROW = (1, 1, 0)
SECOND_ROW = (2, 2, 0)
# The writes of another client after the snapshot, the own writes, and the expected rows.
CASES = [
    ([MOVE], ["DELETE FROM t WHERE id = 1"], [SECOND_ROW]),
    ([MOVE], ["UPDATE t SET k = 4 WHERE id = 1"], [SECOND_ROW, (1, 4, 0)]),
    ([MOVE], ["UPDATE t SET k = 1 WHERE id = 1"], [FIRST_ROW, SECOND_ROW]),
    ([MOVE], ["UPDATE t SET v = v + 1 WHERE id = 1"], [SECOND_ROW, (1, 3, 1)]),
    ([MOVE], ["UPDATE t SET id = 7 WHERE id = 1"], [SECOND_ROW, (7, 3, 0)]),
    ([MOVE], ["SAVEPOINT s", "DELETE FROM t", "ROLLBACK TO s"], [FIRST_ROW, SECOND_ROW]),
    ([MOVE], ["INSERT INTO t VALUES (7, 1, 0)"], [FIRST_ROW, (7, 1, 0), SECOND_ROW]),
    ([MOVE, "UPDATE t SET k = 1 WHERE id = 2"], ["DELETE FROM t WHERE id = 2"], [FIRST_ROW]),
    (["DELETE FROM t"], ["INSERT INTO t VALUES (1, 4, 0)"], [SECOND_ROW, (1, 4, 0)]),
    (["UPDATE t SET v = 1"], ["UPDATE t SET k = 4 WHERE id = 1"], [SECOND_ROW, (1, 4, 1)]),
    ([MOVE], ["REPLACE INTO t VALUES (1, 3, 0)"], [SECOND_ROW, (1, 3, 0)]),
    ([MOVE], [MOVE], [FIRST_ROW, SECOND_ROW]),
]


@pytest.fixture
def reader(cluster, database):
    with cluster.connect(1, database=database, autocommit=False) as open_connection:
        query(open_connection, "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        yield open_connection


@pytest.mark.parametrize("layout", LAYOUTS)
def test_own_writes_replace_rows_with_their_entries(layout, connection, reader):
    query(connection, "CREATE " + layout.format("id INT PRIMARY KEY, k INT, v INT"))
    query(connection, f"INSERT INTO t VALUES {FIRST_ROW}, {SECOND_ROW}")
    for other_writes, own_writes, expected in CASES:
        query(reader, "SELECT * FROM t WHERE id = 2")
        for sql in other_writes:
            query(connection, sql)
        for sql in own_writes:
            query(reader, sql)
        for condition in ("TRUE", "k > 0", "k IN (1, 2, 3, 4)", "id IN (1, 2, 7)"):
            case = (other_writes, own_writes, condition)
            assert query(reader, f"SELECT * FROM t WHERE {condition} ORDER BY k, id") == expected, (
                case
            )
            entries = query(
                reader, f"SELECT id, k FROM t WHERE {condition} ORDER BY k DESC, id DESC"
            )
            assert entries == [row[:2] for row in reversed(expected)], case
        query(reader, "ROLLBACK")
        query(connection, "DELETE FROM t")
        query(connection, f"INSERT INTO t VALUES {FIRST_ROW}, {SECOND_ROW}")


def test_many_own_writes_replace_their_entries(connection, reader):
    row_count = 1 << 14
    create_large_table(connection, row_count)
    query(connection, "CREATE INDEX a ON t (a)")
    query(reader, "SELECT COUNT(*) FROM t")
    query(connection, "UPDATE t SET a = -1 WHERE id % 2 = 0")
    query(reader, "UPDATE t SET filler = ''")
    for condition in ("a = -1", "a >= 0"):
        rows = query(reader, f"SELECT COUNT(*) FROM t FORCE INDEX (a) WHERE {condition}")
        assert rows == [(row_count // 2,)]


@pytest.mark.parametrize("layout", [layout for layout in LAYOUTS if "UNIQUE" in layout])
def test_paginated_scan_returns_both_rows_of_a_unique_value(layout, connection, reader):
    query(connection, "CREATE " + layout.format("id INT PRIMARY KEY, k INT, v INT"))
    old_rows = [(k, k, 0) for k in range(100)]
    # With a single row at each end, a page of any even size ends between two equal values.
    new_rows = [(100 + k, k, 0) for k in range(1, 99)]
    query(connection, f"INSERT INTO t VALUES {', '.join(map(str, old_rows))}")
    query(reader, "SELECT COUNT(*) FROM t")
    query(connection, "DELETE FROM t")
    query(reader, f"INSERT INTO t VALUES {', '.join(map(str, new_rows))}")
    for tables in ("t", "t LEFT JOIN t AS other ON other.id = t.v"):
        for direction in ("ASC", "DESC"):
            sql = f"SELECT t.* FROM {tables} ORDER BY t.k {direction} LIMIT 500"
            assert sorted(query(reader, sql)) == old_rows + new_rows, sql


def test_rollback_to_initial_savepoint_releases_snapshot_and_locks(connection, reader):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, v INT)")
    query(connection, "INSERT INTO t VALUES (1, 0)")
    query(reader, "SAVEPOINT initial_state")
    for value in range(3):
        assert query(reader, "SELECT v FROM t") == [(value,)]
        query(connection, "UPDATE t SET v = v + 1")
        for sql in ("SAVEPOINT after_read", "DELETE FROM t", "ROLLBACK TO after_read"):
            query(reader, sql)
        assert query(reader, "SELECT v FROM t") == [(value,)]
        query(reader, "DELETE FROM t")
        query(reader, "ROLLBACK TO initial_state")
        assert query(connection, "SELECT v FROM t FOR UPDATE NOWAIT") == [(value + 1,)]
    query(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    query(reader, "SAVEPOINT after_snapshot")
    query(connection, "DELETE FROM t")
    query(reader, "ROLLBACK TO after_snapshot")
    assert query(reader, "SELECT v FROM t") == [(3,)]


def test_consistent_snapshot_is_ignored_after_an_explicit_read_committed(connection, reader):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY)")
    query(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    query(reader, "INSERT INTO t VALUES (1)")
    query(reader, "COMMIT")
    assert query(connection, "SELECT COUNT(*) FROM t") == [(0,)]
    query(connection, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
    query(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
    query(reader, "INSERT INTO t VALUES (2)")
    query(reader, "COMMIT")
    assert query(connection, "SELECT COUNT(*) FROM t") == [(2,)]
