"""Materialized views on real processes and row stores."""

import re

import pymysql

from tests.cluster.harness import create_large_table, query, wait_until
from tests.cluster.limits.test_function_limits import OUT_OF_MEMORY
from tests.known_bugs import assert_known_bug_fixed, known_bug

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


@known_bug("journal/bugs/open/view-merge-takes-whole-budget.md", is_deterministic=False)
def test_view_groups_large_values(connection):
    refusals = []

    def try_query(sql):
        try:
            return [query(connection, sql)]
        except pymysql.OperationalError as error:
            assert error.args[0] == OUT_OF_MEMORY, error
            refusals.append(error)
            return None

    def run_query(sql):
        return wait_until(lambda: try_query(sql), "memory for the statement")[0]

    run_query("CREATE TABLE t (id INT PRIMARY KEY, body LONGTEXT)")
    run_query("CREATE MATERIALIZED VIEW v AS SELECT body, MAX(body) m FROM t GROUP BY 1")
    run_query("INSERT INTO t VALUES (1, REPEAT('a', 3000000)), (2, REPEAT('b', 3000000))")
    run_query("CREATE MATERIALIZED VIEW w AS SELECT MAX(body) m FROM t")
    run_query("DELETE FROM t WHERE id = 2")
    for view in "vw":
        assert run_query(f"SELECT LEFT(m, 1), LENGTH(m) FROM {view}") == [("a", 3000000)]
    assert_known_bug_fixed(not refusals, f"statements were refused: {refusals}")
