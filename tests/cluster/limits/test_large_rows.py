"""Scans, loads and restores of rows above the sizes of a chunk and of a staged commit."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from tests.cluster.harness import RETRYABLE_ERROR, query, wait_until, write_with_retries
from tests.cluster.limits.test_function_limits import OUT_OF_MEMORY
from tests.cluster.recovery.test_multiple_failures import get_error_number
from tests.faults.heavy_clients import measure_peak_memory
from tests.known_bugs import assert_known_bug_fixed, known_bug

MEBIBYTE = 1 << 20
OVERLOAD_ERRORS = (OUT_OF_MEMORY, RETRYABLE_ERROR)
CREATE_TABLE = "CREATE TABLE t (id INT PRIMARY KEY, body LONGBLOB)"
SUMMARY = "SELECT COUNT(*), SUM(LENGTH(body)) FROM {}.t"


def make_incompressible_text(size):
    return random.Random(size).randbytes(size // 2).hex()


def test_scan_returns_large_rows_that_follow_small_ones(cluster, database):
    with cluster.connect(database=database, read_timeout=60) as connection:
        query(
            connection,
            "CREATE TABLE t (a INT, id INT, body LONGBLOB, PRIMARY KEY (a, id), SHARD KEY (a))",
        )
        sizes = [600_000 if index % 500 == 0 else 1000 for index in range(10_000)]
        for first in range(0, len(sizes), 1000):
            rows = (f"(0, {i}, REPEAT('x', {sizes[i]}))" for i in range(first, first + 1000))
            query(connection, f"INSERT INTO t VALUES {','.join(rows)}")
        rows = query(connection, "SELECT body FROM t WHERE a = 0 ORDER BY id")
        assert [len(body) for (body,) in rows] == sizes


def test_load_keeps_a_large_last_row(cluster, database, tmp_path):
    sizes = [MEBIBYTE] * 30 + [14 * MEBIBYTE]
    path = tmp_path / "rows.tsv"
    path.write_text("".join(f"{i}\t{make_incompressible_text(n)}\n" for i, n in enumerate(sizes)))
    with cluster.connect(database=database, local_infile=True) as connection:
        query(connection, CREATE_TABLE)
        query(connection, f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE t")
        assert query(connection, SUMMARY.format(database)) == [(len(sizes), sum(sizes))]


def test_restore_keeps_a_large_row(database, connection):
    size = 12 * MEBIBYTE
    query(connection, CREATE_TABLE)
    query(connection, f"INSERT INTO t VALUES (1, '{make_incompressible_text(size)}')")
    query(connection, f"BACKUP DATABASE {database} TO '{database}'")
    query(connection, f"RESTORE DATABASE {database}_copy FROM '{database}'")
    assert query(connection, SUMMARY.format(f"{database}_copy")) == [(1, size)]


def test_rebuild_of_large_rows_stays_within_the_memory_limit(start_cluster):
    memory_limit, row_size, row_count = 256 * MEBIBYTE, 6 * MEBIBYTE, 48
    cluster = start_cluster(
        aggregators=1, leaves=2, threads=2, partitions=16, memory_limit=memory_limit
    )
    with cluster.connect() as connection:
        for sql in ("CREATE DATABASE d", "USE d", CREATE_TABLE):
            query(connection, sql)
        for row_id in range(row_count):
            sql = f"REPLACE INTO t VALUES ({row_id}, REPEAT('x', {row_size}))"
            write_with_retries(connection, sql)
        cluster.kill_node("leaf-1")
        cluster.erase_node("leaf-1")
        cluster.start_node("leaf-1")
        wait_until(lambda: cluster.get_stored_size("leaf-1"), "the rebuild to start")
        cluster.wait_until_redundant()
        for leaf in ("leaf-0", "leaf-1"):
            assert cluster.get_peak_memory(leaf) < memory_limit
        assert [row[1] for row in query(connection, "CHECK REPLICAS")] == ["equal"] * 16


@known_bug("journal/bugs/open/job-holds-large-row.md", is_deterministic=False)
def test_job_holds_a_large_row_no_longer_than_a_batch(start_cluster):
    def measure_lock_seconds():
        start_time = time.monotonic()
        query(client, "SELECT id FROM t WHERE id = 1 FOR UPDATE")
        return time.monotonic() - start_time

    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=2, memory_limit="2GiB")
    with cluster.connect() as client, cluster.connect() as changer, ThreadPoolExecutor() as pool:
        for sql in ("CREATE DATABASE d", "USE d", CREATE_TABLE):
            query(client, sql)
        query(client, f"INSERT INTO t VALUES (1, REPEAT('x', {20 * MEBIBYTE}))")
        durations = [measure_lock_seconds()]
        change = pool.submit(query, changer, "ALTER TABLE d.t MODIFY body LONGTEXT")
        while not change.done():
            durations.append(measure_lock_seconds())
        change.result()
    assert_known_bug_fixed(
        max(durations) < durations[0] + 0.3, f"a client waited {max(durations)} s"
    )


def start_small_cluster_with_large_rows(start_cluster, row_count):
    """Returns a cluster with 128 MiB for each node, whose table d.t has rows of 5 MB."""
    cluster = start_cluster(aggregators=1, leaves=2, threads=1, partitions=8, memory_limit="128MiB")
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY, slug INT UNIQUE, body LONGBLOB)")
        for row_id in range(row_count):
            values = f"{row_id}, {row_id}, REPEAT('x', 5000000)"
            sql = f"REPLACE INTO d.t VALUES ({values})"
            wait_until(
                lambda sql=sql: get_error_number(connection, sql, OVERLOAD_ERRORS) == 0,
                "the leaves to accept a row",
            )
    return cluster


def test_update_of_several_large_rows_fits_in_the_budget(start_cluster):
    with start_small_cluster_with_large_rows(start_cluster, 12).connect() as connection:
        write_with_retries(connection, "UPDATE d.t SET slug = id + 100")
        assert query(connection, "SELECT MIN(slug), COUNT(*) FROM d.t") == [(100, 12)]


def test_deletion_of_large_rows_keeps_the_leaves_within_their_limit(start_cluster):
    cluster = start_small_cluster_with_large_rows(start_cluster, 30)
    with cluster.connect() as connection, measure_peak_memory(cluster) as peaks:
        write_with_retries(connection, "DELETE FROM d.t")
        assert query(connection, "SELECT id FROM d.t") == []
    assert max(peaks.values()) <= 1, peaks


@known_bug("journal/bugs/open/large-rows-in-many-runs.md", is_deterministic=False)
def test_deletion_after_an_update_of_large_rows_keeps_to_the_limit(start_cluster):
    cluster = start_small_cluster_with_large_rows(start_cluster, 24)
    with cluster.connect() as connection, measure_peak_memory(cluster) as peaks:
        for sql in ("UPDATE d.t SET slug = id + 100", "DELETE FROM d.t"):
            get_error_number(connection, sql, OVERLOAD_ERRORS)
    assert_known_bug_fixed(max(peaks.values()) <= 1, f"the peaks are {peaks} of the limit")
