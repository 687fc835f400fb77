"""A leaf that has served without its partner is lost, and no acknowledged write is."""

import hashlib
import random

from tests.cluster.harness import Marketplace, query, wait_until
from tests.cluster.operations.test_bulk_load import (
    CREATE_TABLE,
    ROW_COUNT,
    format_lines,
    load_file,
)
from tests.cluster.operations.test_monitoring import fetch_metrics

LARGE_VALUE_BYTES = 6 << 20


def stop_first_leaf(cluster):
    """Returns the name of its partner."""
    partner = cluster.get_node("leaf-0")["partner"]
    cluster.kill_node("leaf-0")
    wait_until(lambda: cluster.get_node("leaf-0")["is_down"], "the failover")
    cluster.wait_until_available()
    return partner


def lose_solo_leaf(cluster, solo_leaf):
    cluster.kill_node(solo_leaf)
    cluster.erase_node(solo_leaf)
    cluster.start_node("leaf-0")
    cluster.wait_until_available()


def count_events(cluster, kind):
    with cluster.connect() as connection:
        sql = "SELECT COUNT(*) FROM information_schema.cluster_events WHERE kind = %s"
        return query(connection, sql, kind)[0][0]


def test_marketplace_verifies_after_the_loss_of_a_solo_leaf(start_cluster):
    cluster = start_cluster(partitions=8, threads=2)
    marketplace = Marketplace(cluster)
    marketplace.load()
    solo_leaf = stop_first_leaf(cluster)
    marketplace.run("--rate=2000", "--duration=2")
    run = marketplace.start_run("--rate=2000", "--duration=600")
    lose_solo_leaf(cluster, solo_leaf)
    marketplace.finish_run(run, interrupt=True)
    marketplace.verify()
    assert count_events(cluster, "recovered_from_witnesses")

    cluster.start_node(solo_leaf)
    cluster.wait_until_redundant()
    wait_until(lambda: not list(cluster.directory.glob("*/witness/[0-9]*")), "the records' removal")


def test_bulk_load_and_large_rows_outlast_a_solo_leaf(start_cluster, tmp_path):
    cluster = start_cluster(leaves=2, partitions=2)
    solo_leaf = stop_first_leaf(cluster)
    path = tmp_path / "rows.tsv"
    path.write_text(format_lines(0, ROW_COUNT))
    values = [random.Random(seed).randbytes(LARGE_VALUE_BYTES) for seed in range(6)]
    with cluster.connect(local_infile=True) as connection:
        query(connection, "CREATE DATABASE d")
        connection.select_db("d")
        query(connection, CREATE_TABLE)
        load_file(connection, path)
        query(connection, "CREATE TABLE files (id INT PRIMARY KEY, contents LONGBLOB)")
        query(connection, "BEGIN")
        for row_id, value in enumerate(values):
            query(connection, f"INSERT INTO files VALUES ({row_id}, x'{value.hex()}')")
        query(connection, "COMMIT")
    lose_solo_leaf(cluster, solo_leaf)
    with cluster.connect(database="d") as connection:
        assert query(connection, "SELECT COUNT(note), SUM(line) FROM t") == [
            (ROW_COUNT, sum(range(ROW_COUNT)))
        ]
        assert query(connection, "SELECT MD5(contents) FROM files ORDER BY id") == [
            (hashlib.md5(value).hexdigest(),) for value in values
        ]


def test_writes_continue_beyond_the_witness_log_limit(start_cluster):
    cluster = start_cluster(leaves=2, partitions=2, witness_log_limit="1MiB")
    stop_first_leaf(cluster)

    def count_full_partitions():
        return fetch_metrics(cluster, cluster.find_master())["partitions_witness_log_gap"]

    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY, contents MEDIUMTEXT)")
        assert count_full_partitions() == 0
        for row_id in range(40):
            query(connection, f"INSERT INTO d.t VALUES ({row_id}, REPEAT('x', 100000))")
    wait_until(lambda: count_full_partitions() == 2, "the metric")
    assert count_events(cluster, "witness_log_gap")
