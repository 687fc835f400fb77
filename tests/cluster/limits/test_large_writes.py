"""Writes that exceed the memory of the leaves."""

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, query, wait_until
from tests.faults.heavy_clients import measure_peak_memory

ROW_COUNT = 40_000
SUMMARY = "SELECT COUNT(*), SUM(n), SUM(payload = REPEAT(MD5(id), 64)) FROM t"


def query_until_available(connection, sql):
    def try_query():
        try:
            return query(connection, sql)
        except pymysql.MySQLError as error:
            assert error.args[0] == RETRYABLE_ERROR, error
            return None

    return wait_until(try_query, f"an answer to {sql}")


def test_update_beyond_the_memory_budget_survives_a_failover(start_cluster):
    cluster = start_cluster(aggregators=3, leaves=2, threads=1, partitions=2, memory_limit="128MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "USE shop")
        query(connection, "CREATE TABLE t (id INT PRIMARY KEY, n INT, payload BLOB, KEY (n))")
        with measure_peak_memory(cluster) as peaks:
            query(
                connection,
                "INSERT INTO t WITH RECURSIVE r (n) AS"
                " (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 199)"
                " SELECT id, 0, REPEAT(MD5(id), 64)"
                " FROM (SELECT x.n * 200 + y.n id FROM r x, r y) ids",
            )
            query(connection, "UPDATE t SET n = n + 1")
        assert max(peaks.values()) <= 1, peaks

        # The leaves apply the rows after the commit, so the new primary usually has to finish that.
        cluster.kill_node("leaf-0")
        assert query_until_available(connection, SUMMARY) == [(ROW_COUNT,) * 3]
        sql = "SELECT COUNT(*) FROM t FORCE INDEX (n) WHERE n = 1 FOR UPDATE"
        assert query_until_available(connection, sql) == [(ROW_COUNT,)]
