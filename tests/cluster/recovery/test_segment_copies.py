"""An empty leaf gets the stored segments of its partner, while writes, kills and damage occur."""

import contextlib
import os
import random
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import query, wait_until, write_with_retries

PARTITION_COUNT = 8
ROW_COUNT = 64_000

pytestmark = pytest.mark.skipif(
    os.environ.get("TWINLEAF_STORAGE_ENGINE") == "rocksdb", reason="RocksDB copies only rows"
)


@pytest.fixture
def cluster(start_cluster):
    """Returns a pair whose rows are in several levels, with deletions and a dropped index."""
    cluster = start_cluster(
        aggregators=3, leaves=2, threads=2, partitions=PARTITION_COUNT, memory_limit="128MiB"
    )
    payload = ",".join(f"UNHEX(SHA2(CONCAT(n, '-{part}'), 512))" for part in range(12))
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        query(
            connection,
            "CREATE TABLE d.t (id INT PRIMARY KEY, version INT, payload BLOB,"
            " KEY by_version (version), KEY dropped (payload(20)))",
        )
        for start in range(0, ROW_COUNT, 1000):
            write_with_retries(
                connection,
                f"INSERT INTO d.t WITH RECURSIVE s (n) AS (SELECT {start} UNION ALL SELECT n + 1"
                f" FROM s WHERE n < {start + 999}) SELECT n, 0, CONCAT({payload}) FROM s",
            )
        write_with_retries(connection, "DELETE FROM d.t WHERE id % 4 = 0")
        query(connection, "DROP INDEX dropped ON d.t")
    cluster.wait_for_voters()
    cluster.kill_node("leaf-1")
    cluster.erase_node("leaf-1")
    return cluster


def read_log(cluster, leaf):
    return (cluster.directory / f"{leaf}.log").read_text()


def assert_equal_copies(cluster):
    def has_equal_copies():
        results = [row[1] for row in query(connection, "CHECK REPLICAS")]
        assert "different" not in results
        return results == ["equal"] * PARTITION_COUNT

    cluster.wait_until_redundant()
    with cluster.connect() as connection:
        wait_until(has_equal_copies, "equal copies")
        assert query(connection, "SELECT COUNT(*) FROM d.t") == [(ROW_COUNT * 3 // 4,)]


def interrupt_rebuild(cluster, killed_leaf):
    """Starts leaf-1, and kills a leaf as soon as the third transfer has begun."""

    def count_transfers():
        return read_log(cluster, "leaf-0").count("as segments")

    final_count = count_transfers() + 3
    deadline = time.monotonic() + 60
    with ThreadPoolExecutor(1) as pool:
        # The start fails if its leaf is killed before it has answered.
        pool.submit(cluster.start_node, "leaf-1")
        while count_transfers() < final_count:
            assert time.monotonic() < deadline
            time.sleep(0.001)
        cluster.kill_node(killed_leaf)


def test_copies_are_equal_after_writes_and_kills_of_both_leaves(cluster):
    is_stopped = threading.Event()
    commit_counts = []

    def run_transactions():
        """Each one adds 1 to rows of several partitions, and subtracts 1 from as many others."""
        generator, commit_count = random.Random(1), 0
        with cluster.connect() as connection:
            while not is_stopped.is_set():
                ids = generator.sample(range(1, ROW_COUNT, 2), 100)
                try:
                    query(connection, "BEGIN")
                    for step, part in ((1, ids[:50]), (-1, ids[50:])):
                        sql = "UPDATE d.t SET version = version + %s WHERE id IN %s"
                        query(connection, sql, (step, part))
                    query(connection, "COMMIT")
                    commit_count += 1
                except pymysql.OperationalError:
                    query(connection, "ROLLBACK")
                    is_stopped.wait(0.05)
        commit_counts.append(commit_count)

    writer = threading.Thread(target=run_transactions)
    writer.start()
    try:
        for killed_leaf in ("leaf-1", "leaf-0"):
            interrupt_rebuild(cluster, killed_leaf)
            cluster.start_node(killed_leaf)
            assert_equal_copies(cluster)
            cluster.wait_for_voters()
            cluster.kill_node("leaf-1")
            cluster.erase_node("leaf-1")
        cluster.start_node("leaf-1")
        assert_equal_copies(cluster)
    finally:
        is_stopped.set()
        writer.join()
    assert commit_counts[0] > 0
    with cluster.connect() as connection:
        assert query(connection, "SELECT SUM(version) FROM d.t") == [(0,)]
    assert "as rows" not in read_log(cluster, "leaf-0")


def test_damaged_filters_of_the_only_copy_are_not_copied(cluster):
    """Only a copy of segments reads all filters, so the rows are copied instead."""
    for path in cluster.directory.glob("leaf-0/shard-*/rows/*.sst"):
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            size = file.seek(0, os.SEEK_END)
            (directory_offset,) = struct.unpack("<Q", os.pread(file.fileno(), 8, max(size - 20, 0)))
            # An unfinished table has no footer. The last filter's checksum precedes the directory.
            if 0 < directory_offset < size:
                os.pwrite(file.fileno(), b"\0\0\0\0", directory_offset - 4)
    cluster.start_node("leaf-1")
    wait_until(lambda: "as rows" in read_log(cluster, "leaf-0"), "a copy of rows")
    assert "is damaged within" in read_log(cluster, "leaf-0")
    wait_until(lambda: "as segments" in read_log(cluster, "leaf-1"), "the repair of the source")
    assert_equal_copies(cluster)


def test_data_bytes_of_the_partitions_add_up_to_the_files(cluster):
    def do_sizes_agree():
        [(partition_size,)] = query(connection, "SELECT SUM(data_bytes) FROM cluster_partitions")
        [(leaf_size,)] = query(connection, "SELECT data_bytes FROM leaves WHERE name = 'leaf-0'")
        file_size = cluster.get_stored_size("leaf-0")
        # Files also have their directories, and dropped rows that no compaction has removed yet.
        return 0.9 * file_size < (partition_size or 0) <= leaf_size <= file_size

    with cluster.connect(database="information_schema") as connection:
        wait_until(do_sizes_agree, "the sizes to agree")
        assert query(connection, "SELECT data_bytes FROM leaves WHERE name = 'leaf-1'") == [(None,)]
