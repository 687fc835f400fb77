"""Materialized views on real processes and row stores."""

import re

from tests.cluster.harness import create_large_table, query, wait_until

DASHBOARD = "SELECT id % 3, COUNT(*), SUM(a), MIN(a), MAX(a) FROM t {} GROUP BY 1 ORDER BY 1"


def count_read_rows(connection):
    plan = query(connection, "EXPLAIN ANALYZE " + DASHBOARD.format(""))
    return int(re.findall(r"rows_read=(\d+)", str(plan))[-1])


def check_view(connection):
    expected = query(connection, DASHBOARD.format("USE INDEX ()"))
    assert query(connection, DASHBOARD.format("")) == expected
    wait_until(lambda: count_read_rows(connection) <= 6, "the log is merged")
    assert query(connection, DASHBOARD.format("")) == expected


def test_view_follows_large_transactions_and_a_failover(start_cluster):
    cluster = start_cluster(aggregators=3, leaves=2, threads=1, partitions=2)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        query(connection, "USE d")
        create_large_table(connection, 1 << 17)
        definition = "SELECT id % 3, SUM(a), MIN(a) FROM t GROUP BY 1"
        query(connection, f"CREATE MATERIALIZED VIEW totals AS {definition}")
        assert count_read_rows(connection) <= 6
        query(connection, "UPDATE t SET a = -a")
        check_view(connection)
        query(connection, "DELETE FROM t WHERE id > 100000")
        cluster.kill_node("leaf-1")
        wait_until(lambda: cluster.get_node("leaf-0")["primary_count"] == 2, "the failover")
        cluster.wait_until_available()
        check_view(connection)


def test_view_groups_large_values(database, connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT)")
    query(connection, "CREATE MATERIALIZED VIEW v AS SELECT body, MAX(body) m FROM t GROUP BY 1")
    query(connection, "INSERT INTO t VALUES (1, REPEAT('a', 3000000)), (2, REPEAT('b', 3000000))")
    query(connection, "CREATE MATERIALIZED VIEW w AS SELECT MAX(body) m FROM t")
    query(connection, "DELETE FROM t WHERE id = 2")
    for view in "vw":
        assert query(connection, f"SELECT LEFT(m, 1), LENGTH(m) FROM {view}") == [("a", 3000000)]


def test_merges_of_large_values_leave_memory_for_reads(database, connection):
    query(connection, "CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT)")
    query(connection, "CREATE MATERIALIZED VIEW v AS SELECT body, MAX(body) m FROM t GROUP BY 1")
    rows = ", ".join(f"({row_id}, REPEAT('{row_id}', 3000000))" for row_id in range(6))
    query(connection, f"INSERT INTO t VALUES {rows}")
    backlog = (
        "SELECT UNMERGED_ENTRY_COUNT FROM information_schema.MATERIALIZED_VIEWS "
        f"WHERE TABLE_SCHEMA = '{database}'"
    )

    def read_during_merge():
        large_read = "SELECT LEFT(MAX(body), 1) FROM t WHERE id = 5 GROUP BY body"
        assert query(connection, large_read) == [("5",)]
        return query(connection, backlog) == [(0,)]

    wait_until(read_during_merge, "the merges")
