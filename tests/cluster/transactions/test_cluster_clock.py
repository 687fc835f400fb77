"""Frequent REPEATABLE READ transactions start the cluster clock, and then survive a failover."""

import pymysql

from tests.cluster.harness import query, wait_until

ROW_COUNT = 200


def test_snapshot_survives_the_loss_of_a_leaf(start_cluster):
    cluster = start_cluster(leaves=8, partitions=8)
    with cluster.connect(0) as writer, cluster.connect(0) as reader:
        query(writer, "CREATE DATABASE d")
        query(writer, "CREATE TABLE d.t (id INT PRIMARY KEY, v INT)")
        query(writer, "INSERT INTO d.t VALUES " + ", ".join(f"({i}, 1)" for i in range(ROW_COUNT)))
        query(reader, "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ")

        def is_clock_running():
            logs = [path.read_text() for path in cluster.directory.glob("aggregator*.log")]
            return any(
                log.rfind("cluster clock has started") > log.rfind("cluster clock stops")
                for log in logs
            )

        def begin_clock_snapshot():
            was_running = is_clock_running()
            for _ in range(300):
                query(reader, "BEGIN")
                assert query(reader, "SELECT v FROM d.t WHERE id = 0") == [(1,)]
            # A replica's history starts at its ceiling, which is up to 0.2 s ahead.
            query(reader, "DO SLEEP(0.2)")
            query(reader, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
            return was_running and is_clock_running()

        def update_all_rows():
            try:
                query(writer, "UPDATE d.t SET v = v + 1")
            except pymysql.OperationalError:
                return False
            return True

        wait_until(begin_clock_snapshot, "a snapshot of the cluster clock")
        assert update_all_rows()
        cluster.kill_node("leaf-0")
        cluster.wait_until_available()
        wait_until(update_all_rows, "an update after the failover")
        assert query(reader, "SELECT SUM(v) FROM d.t") == [(ROW_COUNT,)]
