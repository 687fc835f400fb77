"""The binary log has no gap and no repetition while nodes fail and partitions move."""

import contextlib

import pymysql

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_cluster,
    get_position,
    list_gtid_numbers,
    read_log,
    wait_for_replica,
)
from tests.cluster.harness import Marketplace, query, wait_until
from tests.cluster.recovery.test_forced_recovery import wait_for_events


def test_replica_follows_marketplace_through_failovers_and_a_rebalance(start_cluster, mysql):
    cluster = start_cluster(leaves=2, spares=2, partitions=16)
    with cluster.connect(2) as connection:
        query(connection, "SET GLOBAL log_bin = ON")
        first_file, _, _ = get_position(connection)
        follow_cluster(mysql, cluster, 0)
        marketplace = Marketplace(cluster, ports=cluster.mysql_ports[1:])
        marketplace.load()
        run = marketplace.start_run("--rate=500", "--duration=600")
        try:
            wait_for_replica(mysql, connection)
            cluster.kill_node("aggregator-0")
            cluster.kill_node("leaf-1")
            follow_cluster(mysql, cluster, 1)
            wait_until(lambda: cluster.find_master() not in (None, "aggregator-0"), "a new master")
            cluster.wait_until_available()
            wait_for_replica(mysql, connection)
            cluster.start_node("leaf-1")
            cluster.start_node("aggregator-0")
            cluster.wait_until_redundant()
            query(connection, "ADD LEAF 'leaf-2', 'leaf-3'")
            query(connection, "REBALANCE PARTITIONS")
            wait_for_replica(mysql, connection)
            follow_cluster(mysql, cluster, 0)
        finally:
            marketplace.finish_run(run, interrupt=True)
        wait_for_replica(mysql, connection)
        assert_equal_rows(connection, mysql, "marketplace")
        last_number = int(get_position(connection)[2].rsplit("-", 1)[1])
    text = read_log(cluster.mysql_ports[1], first_file, "--base64-output=DECODE-ROWS")
    assert list_gtid_numbers(text) == list(range(1, last_number + 1))


def test_log_of_moved_partitions_survives_a_restart(start_cluster):
    cluster = start_cluster(
        aggregators=1, leaves=2, spares=2, partitions=2, threads=1, memory_limit="128MiB"
    )
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY)")
        # After this much log, the new copies are built from snapshots and lack the earlier records.
        query(connection, "CREATE TABLE shop.padding (id INT PRIMARY KEY, body MEDIUMTEXT)")
        for row_id in range(100):
            query(connection, f"INSERT INTO shop.padding VALUES ({row_id}, REPEAT('x', 1000000))")
        query(connection, "SET GLOBAL log_bin = ON")
        first_file, _, _ = get_position(connection)
        for row_id in range(50):
            query(connection, f"INSERT INTO shop.t VALUES ({row_id})")
        query(connection, "ADD LEAF 'leaf-2', 'leaf-3'")
        query(connection, "REBALANCE PARTITIONS")
    cluster.wait_until_redundant()
    # The former leaves may discard their copies only after the first restart.
    for _ in range(2):
        cluster.stop()
        cluster.start()
    assert list_gtid_numbers(read_log(cluster.mysql_ports[0], first_file)) == list(range(1, 51))


def test_log_after_forced_recovery_ignores_the_lost_records_of_a_returned_leaf(start_cluster):
    cluster = start_cluster(leaves=2, threads=1, partitions=2, witness_log_limit=0)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY)")
        cluster.kill_node("leaf-1")
        wait_for_events(connection, "leaf_failed", 1)
        cluster.wait_until_available()
        for row_id in range(200):
            query(connection, f"INSERT INTO shop.t VALUES ({row_id})")
        cluster.kill_node("leaf-0")
        wait_for_events(connection, "leaf_failed", 2)
        cluster.start_node("leaf-1")

        def try_statement(statement: str) -> bool:
            with contextlib.suppress(pymysql.MySQLError):
                query(connection, statement)
                return True
            return False

        wait_until(lambda: try_statement("DETACH LEAF 'leaf-0' FORCE"), "the return of leaf-1")
        cluster.start_node("leaf-0")
        wait_until(lambda: try_statement("ATTACH LEAF 'leaf-0'"), "the return of leaf-0")
        cluster.wait_until_redundant()
        query(connection, "DETACH LEAF 'leaf-1'")
        assert query(connection, "SELECT COUNT(*) FROM shop.t") == [(0,)]
        query(connection, "SET GLOBAL log_bin = ON")
        for row_id in range(400):
            query(connection, f"INSERT INTO shop.t VALUES ({row_id})")
        assert get_position(connection)[2].endswith(":1-400")
