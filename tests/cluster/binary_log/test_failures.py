"""The binary log has no gap and no repetition while nodes fail and partitions move."""

import contextlib
import random

import pymysql
import pytest

from tests.cluster.binary_log.replica import (
    assert_equal_rows,
    follow_cluster,
    get_position,
    list_gtid_numbers,
    read_log,
    wait_for_replica,
)
from tests.cluster.harness import Marketplace, query, wait_until
from tests.cluster.operations.test_bulk_load import StreamedLoad
from tests.cluster.operations.test_stored_formats import ARCHIVE_DIRECTORY, open_archive
from tests.cluster.recovery.test_forced_recovery import wait_for_events
from tests.cluster.recovery.test_replication import invert_byte, query_with_retries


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


def test_log_has_a_load_that_outlasts_the_retention(start_cluster, tmp_path):
    cluster = start_cluster(aggregators=2, leaves=2, threads=1, partitions=2, memory_limit="256MiB")
    for leaf in ("leaf-0", "leaf-1"):
        cluster.relaunch_node(leaf, ["--log-retention-size=1MiB"])
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.padding (id INT PRIMARY KEY, body MEDIUMTEXT)")
        query(connection, "SET GLOBAL log_bin = ON")
        with StreamedLoad(cluster, "shop", tmp_path) as load:
            for index in range(150):
                query(
                    connection,
                    "REPLACE INTO shop.padding VALUES (0, REPEAT(%s, 300000))",
                    index + 100,
                )
            first_file, offset, _ = get_position(connection)
            load.finish()
    text = read_log(cluster.mysql_ports[0], first_file, f"--start-position={offset}")
    assert "Table_map: `shop`.`t`" in text


def test_log_that_starts_directly_after_an_upgrade_is_readable():
    with (
        open_archive(ARCHIVE_DIRECTORY / "0.3.0.tar.xz") as (cluster, _),
        cluster.connect() as connection,
    ):
        query(connection, "SET GLOBAL log_bin = ON")
        query(connection, "CREATE DATABASE upgraded")
        assert get_position(connection)[2].endswith(":1")


@pytest.mark.parametrize("padding_count", [0, 10], ids=["small", "logged-in-parts"])
def test_block_that_is_damaged_before_the_commit_keeps_its_image(start_cluster, padding_count):
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=1, memory_limit="128MiB")
    # These rows are too large for the row cache.
    documents = [random.Random(seed).randbytes(3000) for seed in range(40)]
    with cluster.connect() as connection, cluster.connect() as writer:
        query(connection, "CREATE DATABASE shop")
        query(connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, n INT, body LONGBLOB)")
        query(connection, "CREATE TABLE shop.padding LIKE shop.t")
        for row_id in range(1, padding_count + 1):
            query(writer, "INSERT INTO shop.padding VALUES (%s, 0, REPEAT('x', 1000000))", row_id)
        for row_id, document in enumerate(documents):
            query(
                connection, "INSERT INTO shop.t VALUES (%s, 0, UNHEX(%s))", (row_id, document.hex())
            )

        def find_stored_document():
            offsets = {}
            for path in cluster.directory.glob("leaf-0/shard-0/rows/*.sst"):
                with contextlib.suppress(FileNotFoundError):
                    if (offset := path.read_bytes().find(documents[0][500:532])) >= 0:
                        offsets[path] = offset
            return offsets

        def flush_rows():
            for _ in range(20):
                query(connection, "REPLACE INTO shop.padding VALUES (0, 0, REPEAT(RAND(), 3000))")
            return find_stored_document()

        wait_until(flush_rows, "a table file with the row")
        query(connection, "SET GLOBAL log_bin = ON")
        query(writer, "BEGIN")
        query(writer, "DELETE FROM shop.padding WHERE id > 0")
        query(writer, "UPDATE shop.t SET n = 1 WHERE id = 0")
        query(connection, "SELECT * FROM shop.t WHERE id = 39")
        for path, offset in find_stored_document().items():
            with contextlib.suppress(FileNotFoundError):
                invert_byte(path, offset)
        query(writer, "COMMIT")
    assert query_with_retries(cluster, "SELECT n FROM shop.t WHERE id = 0") == [(1,)]
    assert query_with_retries(cluster, "SHOW BINARY LOG STATUS")[0][-1].endswith(":1")
