"""A standby cluster follows its source through a real S3 server."""

import re
import urllib.request

from tests.cluster.harness import HOST, Marketplace, query, wait_until, write_with_retries
from tests.cluster.s3_server import BUCKET
from tests.cluster.standby import lose_region, wait_until_applied
from tests.faults.heavy_clients import measure_peak_memory

ARCHIVE = f"s3://{BUCKET}/log"


def read_lag_metric(standby):
    port = standby.get_node("aggregator-0")["http_port"]
    with urllib.request.urlopen(f"http://{HOST}:{port}/metrics") as response:
        metrics = response.read().decode()
    return float(re.search(r"(?m)^twinleaf_standby_lag_seconds (.*)$", metrics)[1])


def test_promoted_standby_has_a_consistent_state_of_a_failing_source(s3_server, start_cluster):
    source = start_cluster(threads=1, leaves=2, partitions=8)
    standby = start_cluster(aggregators=1, threads=2, leaves=2, partitions=8)
    checksum = "SELECT MD5(data) FROM marketplace.large"
    with source.connect() as source_connection, standby.connect() as standby_connection:
        query(source_connection, f"SET GLOBAL log_archive = '{ARCHIVE}'")
        Marketplace(source).load()
        # One call with this row would exceed the memory budget of a leaf.
        query(source_connection, "CREATE TABLE marketplace.large (id INT KEY, data LONGBLOB)")
        query(source_connection, "INSERT INTO marketplace.large VALUES (1, REPEAT(MD5(1), 900000))")
        expected_checksum = query(source_connection, checksum)
        query(standby_connection, f"START STANDBY FROM '{ARCHIVE}'")
    wait_until(lambda: read_lag_metric(standby) > 0, "the lag metric")
    assert lose_region(source, standby, 1, rate=1000, steady_seconds=1).missing_early_ids == []
    wait_until(lambda: read_lag_metric(standby) == 0, "the end of the lag metric")
    with standby.connect() as connection:
        assert query(connection, checksum) == expected_checksum


def test_promoted_standby_has_the_archive_expiry_of_its_source(s3_server, start_cluster):
    clusters = [start_cluster(aggregators=1, leaves=2, partitions=2) for _ in range(2)]
    with clusters[0].connect() as source, clusters[1].connect() as standby:
        query(source, "SET GLOBAL log_archive_expire_seconds = 0")
        query(source, f"SET GLOBAL log_archive = '{ARCHIVE}'")
        wait_until(lambda: query(source, "SHOW LOG ARCHIVE"), "the archive")
        query(standby, f"START STANDBY FROM '{ARCHIVE}'")
        wait_until_applied(standby)
        query(standby, "PROMOTE STANDBY")
        [(seconds,)] = query(standby, "SELECT @@GLOBAL.log_archive_expire_seconds")
    assert seconds == 0


def test_standby_applies_large_rows_of_many_partitions_with_little_memory(s3_server, start_cluster):
    source = start_cluster(aggregators=1, threads=1, leaves=2, partitions=32)
    standby = start_cluster(
        aggregators=1, threads=1, leaves=2, partitions=32, memory_limit="128MiB"
    )
    with source.connect() as source_connection, standby.connect() as connection:
        query(source_connection, "CREATE DATABASE shop")
        query(source_connection, "CREATE TABLE shop.t (id INT PRIMARY KEY, body LONGBLOB)")
        query(source_connection, f"SET GLOBAL log_archive = '{ARCHIVE}'")
        query(connection, f"START STANDBY FROM '{ARCHIVE}'")
        rows = ", ".join(f"({row_id}, REPEAT(MD5({row_id}), 125000))" for row_id in range(16))
        with measure_peak_memory(standby) as peaks:
            write_with_retries(source_connection, f"INSERT INTO shop.t VALUES {rows}")
            wait_until_applied(connection)
        query(connection, "PROMOTE STANDBY")
        assert query(connection, "SELECT COUNT(*) FROM shop.t") == [(16,)]
    assert max(peaks.values()) <= 1, peaks
