"""The binary log has no gap and no repetition while nodes fail and partitions move."""

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_cluster,
    get_position,
    list_gtid_numbers,
    read_log,
    wait_for_replica,
)
from tests.cluster.harness import Marketplace, query, wait_until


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
