"""An operator's commands and master failures on real processes, under the marketplace load."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import Marketplace, query, wait_until

NO_MASTER_ERROR = 1290
ADDED_LEAVES = "'leaf-4', 'leaf-5', 'leaf-6', 'leaf-7'"


@contextlib.contextmanager
def run_load(cluster, aggregator_indexes=(0, 1, 2), allowed_errors=()):
    """Runs the marketplace during the block, then checks its errors and verifies the data."""
    marketplace = Marketplace(cluster, ports=[cluster.mysql_ports[i] for i in aggregator_indexes])
    marketplace.load()
    run = marketplace.start_run("--rate=1000", "--connections=30", "--duration=600")
    try:
        yield
    finally:
        report = marketplace.finish_run(run, interrupt=True)
    assert report["checkouts"]["count"] > 0
    assert {kind for kind, count in report["errors"].items() if count} <= set(allowed_errors)
    marketplace.verify()


def get_primary_counts(connection):
    return dict(query(connection, "SELECT name, primary_count FROM information_schema.leaves"))


def get_placement(connection):
    sql = "SELECT partition_id, primary_leaf FROM information_schema.cluster_partitions"
    return dict(query(connection, sql))


def get_event_nodes(connection, kind):
    sql = "SELECT node FROM information_schema.cluster_events WHERE kind = %s"
    return [node for (node,) in query(connection, sql, (kind,))]


def assert_copies_are_equal(connection):
    assert {result for _, result, _ in query(connection, "CHECK REPLICAS")} == {"equal"}


def test_grow_and_shrink_without_client_errors(start_cluster):
    cluster = start_cluster(spares=4, partitions=32)
    with cluster.connect(1) as connection, run_load(cluster):
        before = get_placement(connection)
        query(connection, f"ADD LEAF {ADDED_LEAVES}")
        moves = query(connection, "EXPLAIN REBALANCE PARTITIONS")
        assert len(moves) == 16
        assert get_placement(connection) == before

        query(connection, "REBALANCE PARTITIONS")
        grown = get_placement(connection)
        assert grown == {**before, **{partition: target for partition, _, target in moves}}
        assert set(get_primary_counts(connection).values()) == {4}

        query(connection, f"REMOVE LEAF {ADDED_LEAVES}")
        shrunk = get_placement(connection)
        assert sum(shrunk[partition] != leaf for partition, leaf in grown.items()) == 16
        wait_until(lambda: len(get_primary_counts(connection)) == 4, "the leaves to be forgotten")
        assert set(get_primary_counts(connection).values()) == {8}
        assert_copies_are_equal(connection)


def test_rebalance_continues_after_master_and_leaf_are_killed(start_cluster):
    cluster = start_cluster(spares=4, partitions=128)
    with cluster.connect(1) as connection, run_load(cluster, (1, 2), ["retryable"]):
        query(connection, f"ADD LEAF {ADDED_LEAVES}")
        with cluster.connect(2) as operator, ThreadPoolExecutor() as executor:
            rebalance = executor.submit(query, operator, "REBALANCE PARTITIONS")
            wait_until(lambda: len(get_event_nodes(connection, "rebalance_started")) == 2, "moves")
            cluster.kill_node("aggregator-0")
            cluster.kill_node("leaf-1")
            wait_until(lambda: get_event_nodes(connection, "failover_completed"), "the failover")
            cluster.start_node("leaf-1")
            rebalance.result()
        wait_until(lambda: set(get_primary_counts(connection).values()) == {16}, "the balance")
        cluster.wait_until_redundant()
        assert_copies_are_equal(connection)


def test_removal_continues_after_master_and_leaf_are_killed(start_cluster):
    cluster = start_cluster(leaves=8, partitions=128)
    with cluster.connect(1) as connection, run_load(cluster, (1, 2), ["retryable"]):
        with cluster.connect(2) as operator, ThreadPoolExecutor() as executor:
            removal = executor.submit(query, operator, f"REMOVE LEAF {ADDED_LEAVES}")
            wait_until(lambda: get_event_nodes(connection, "removal_started"), "the removal")
            cluster.kill_node("aggregator-0")
            cluster.kill_node("leaf-1")
            wait_until(lambda: get_event_nodes(connection, "failover_completed"), "the failover")
            cluster.start_node("leaf-1")
            removal.result()
        wait_until(lambda: list(get_primary_counts(connection).values()) == [32] * 4, "the balance")
        cluster.wait_until_redundant()
        assert_copies_are_equal(connection)


def test_rolling_restart_causes_no_client_error(start_cluster):
    cluster = start_cluster(partitions=16)
    with cluster.connect(1) as connection, run_load(cluster, (1, 2)):
        for name in ("leaf-0", "leaf-1", "leaf-2", "leaf-3", "aggregator-0"):
            cluster.kill_node(name, signal.SIGTERM)
            assert cluster.find_master() not in (None, name)
            cluster.start_node(name)
            cluster.wait_until_redundant()
        assert get_event_nodes(connection, "leaf_failed") == []
        wait_until(lambda: set(get_primary_counts(connection).values()) == {4}, "the failback")


def test_detached_leaf_is_killed_without_client_errors(start_cluster):
    cluster = start_cluster(partitions=16)
    with cluster.connect(1) as connection, run_load(cluster):
        query(connection, "DETACH LEAF 'leaf-2'")
        with pytest.raises(pymysql.MySQLError, match="only current copy"):
            query(connection, "DETACH LEAF 'leaf-3'")
        cluster.kill_node("leaf-2")
        time.sleep(1)
        cluster.start_node("leaf-2")
        query(connection, "ATTACH LEAF 'leaf-2'")
        assert set(get_primary_counts(connection).values()) == {4}
        assert_copies_are_equal(connection)


def test_redundancy_is_restored_on_a_spare_and_on_an_empty_disk(start_cluster):
    cluster = start_cluster(spares=1, partitions=16)
    with cluster.connect(1) as connection, run_load(cluster, allowed_errors=["retryable"]):
        cluster.kill_node("leaf-0")
        wait_until(lambda: get_event_nodes(connection, "failover_completed"), "the failover")
        query(connection, "RESTORE REDUNDANCY")
        assert cluster.get_node("leaf-1")["partner"] == "leaf-4"
        assert cluster.get_status()["single_copy_partition_count"] == 0

        cluster.kill_node("leaf-3")
        cluster.erase_node("leaf-3")
        cluster.start_node("leaf-3")
        wait_until(lambda: "leaf-3" in get_event_nodes(connection, "node_removed"), "the rebuild")
        wait_until(lambda: get_primary_counts(connection)["leaf-3"] == 4, "the failback")
        assert get_event_nodes(connection, "leaf_failed") == ["leaf-0", "leaf-3"]
        assert_copies_are_equal(connection)


def test_cluster_serves_without_master_until_a_child_is_promoted(start_cluster):
    cluster = start_cluster(partitions=16)
    with cluster.connect(1) as connection, run_load(cluster, (1,)):
        query(connection, "SET GLOBAL auto_master_election = OFF")
        cluster.kill_node("aggregator-0")
        cluster.kill_node("aggregator-2")
        cluster.start_node("aggregator-2")
        time.sleep(2)
        assert cluster.find_master() is None
        with cluster.connect(2, database="marketplace") as restarted:
            assert query(restarted, "SELECT COUNT(*) > 0 FROM customers") == [(1,)]
            for statement in ("CREATE TABLE t (id INT PRIMARY KEY)", "REBALANCE PARTITIONS"):
                with pytest.raises(pymysql.MySQLError, match="no master") as error:
                    query(restarted, statement)
                assert error.value.args[0] == NO_MASTER_ERROR

            query(restarted, "AGGREGATOR SET AS MASTER")
            query(restarted, "CREATE TABLE t (id INT PRIMARY KEY)")
        cluster.start_node("aggregator-0")
        wait_until(lambda: not cluster.get_node("aggregator-0")["is_down"], "the old master")
        assert cluster.find_master() == "aggregator-2"


def test_forced_election_replaces_a_lost_voter_majority(start_cluster):
    cluster = start_cluster(aggregators=5, partitions=16)
    voter_count = "SELECT COUNT(*) FROM information_schema.aggregators WHERE is_voter = 'YES'"
    with cluster.connect(4) as connection, run_load(cluster, (4,)):
        wait_until(lambda: query(connection, voter_count) == [(5,)], "five voters")
        for index in range(3):
            cluster.kill_node(f"aggregator-{index}")
        wait_until(lambda: cluster.find_master() is None, "the last master to lose its quorum")
        with pytest.raises(pymysql.MySQLError, match="no quorum"):
            query(connection, "AGGREGATOR SET AS MASTER")
        query(connection, "AGGREGATOR SET AS MASTER FORCE")
        query(connection, "CREATE DATABASE after_force")
        wait_until(lambda: len(get_event_nodes(connection, "aggregator_failed")) == 3, "detection")
        query(connection, "REMOVE AGGREGATOR 'aggregator-0'")
        wait_until(lambda: len(query(connection, "SHOW AGGREGATORS")) == 4, "the removal")


@pytest.mark.parametrize("action", ["DETACH", "REMOVE"])
def test_command_outlasts_a_master_that_fails_while_it_holds_it(start_cluster, action):
    cluster = start_cluster()
    master = cluster.find_master()
    child_index = next(index for index in range(3) if f"aggregator-{index}" != master)
    with cluster.connect(child_index) as connection:
        cluster.signal_node(master, signal.SIGSTOP)
        try:
            query(connection, f"{action} LEAF 'leaf-0'")
        finally:
            cluster.signal_node(master, signal.SIGCONT)
        assert get_primary_counts(connection).get("leaf-0", 0) == 0
