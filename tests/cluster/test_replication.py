"""A leaf returns with an old or damaged disk, and its partner repairs it."""

import os
import shutil

import pymysql
import pytest

from tests.cluster.harness import RETRYABLE_ERROR, query, wait_until

PARTITION_COUNT = 4
ROWS_PER_STATEMENT = 100


@pytest.fixture
def pair(start_cluster):
    # A small memory limit makes the row store write files early.
    cluster = start_cluster(
        aggregators=1, leaves=2, threads=1, partitions=PARTITION_COUNT, memory_limit="32MiB"
    )
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY, payload VARBINARY(2000))")
    return cluster


def query_with_retries(cluster, sql, arguments=None):
    def attempt_query():
        try:
            with cluster.connect() as connection:
                return [query(connection, sql, arguments)]
        except pymysql.OperationalError as error:
            assert error.args[0] == RETRYABLE_ERROR, error
            return None

    return wait_until(attempt_query, f"{sql[:40]} to succeed")[0]


def insert_rows(cluster, first_id, row_count):
    sql = "INSERT INTO d.t VALUES " + ",".join(["(%s, UNHEX(%s))"] * ROWS_PER_STATEMENT)
    for start in range(first_id, first_id + row_count, ROWS_PER_STATEMENT):
        ids = range(start, start + ROWS_PER_STATEMENT)
        query_with_retries(cluster, sql, [v for i in ids for v in (i, os.urandom(1000).hex())])


def check_replicas(cluster):
    return [row[1] for row in query_with_retries(cluster, "CHECK REPLICAS")]


def assert_repaired(cluster, row_count):
    """Checks that the copies become equal, and that leaf-0 alone then holds every row."""
    wait_until(lambda: check_replicas(cluster) == ["equal"] * PARTITION_COUNT, "equal copies")
    cluster.wait_until_redundant()
    cluster.kill_node("leaf-1")
    rows = query_with_retries(cluster, "SELECT COUNT(*), SUM(LENGTH(payload)) FROM d.t")
    assert rows == [(row_count, 1000 * row_count)]


def invert_byte(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        inverted = bytes([file.read(1)[0] ^ 0xFF])
        file.seek(offset)
        file.write(inverted)


def test_old_disk_catches_up(pair):
    insert_rows(pair, 0, 500)
    pair.kill_node("leaf-0")
    shutil.copytree(pair.directory / "leaf-0", pair.directory / "old")
    pair.start_node("leaf-0")
    pair.wait_until_redundant()
    insert_rows(pair, 500, 500)
    pair.kill_node("leaf-0")
    pair.erase_node("leaf-0")
    (pair.directory / "old").rename(pair.directory / "leaf-0")
    pair.start_node("leaf-0")
    assert query_with_retries(pair, "SELECT COUNT(*) FROM d.t") == [(1000,)]
    assert_repaired(pair, 1000)


def test_damaged_log_is_repaired(pair):
    insert_rows(pair, 0, 1000)
    pair.kill_node("leaf-0")
    invert_byte(min((pair.directory / "leaf-0").glob("**/log/*.log")), 40)
    pair.start_node("leaf-0")
    assert_repaired(pair, 1000)
    assert "is damaged" in (pair.directory / "leaf-0.log").read_text()


@pytest.mark.parametrize("finder", ["check", "compaction"])
def test_damaged_rows_are_found_and_repaired(pair, finder):
    insert_rows(pair, 0, 3000)
    # The first table is complete once the second exists.
    path, next_path = (pair.directory / f"leaf-0/shard-0/rows/table-{n:08}.sst" for n in (1, 2))
    wait_until(next_path.exists, "two tables")
    pair.kill_node("leaf-0")
    invert_byte(path, path.stat().st_size // 8)
    pair.start_node("leaf-0")
    if finder == "compaction":
        query_with_retries(pair, "UPDATE d.t SET payload = REVERSE(payload) WHERE id < 1000")
        query_with_retries(pair, "UPDATE d.t SET payload = REVERSE(payload) WHERE id > 2000")
        wait_until(lambda: "be replaced" in (pair.directory / "leaf-0.log").read_text(), "a report")
    wait_until(lambda: check_replicas(pair) == ["equal"] * PARTITION_COUNT, "the repair")
    assert "damaged" in (pair.directory / "leaf-0.log").read_text()
    pair.accept_stop("leaf-0", "Corruption")
    assert_repaired(pair, 3000)
    insert_rows(pair, 3000, 12000)
    assert query_with_retries(pair, "SELECT COUNT(*) FROM d.t") == [(15000,)]


@pytest.mark.parametrize(("row_count", "expects_snapshot"), [(1000, False), (40_000, True)])
def test_large_backlog_is_replaced_by_a_snapshot(pair, row_count, expects_snapshot):
    pair.kill_node("leaf-0")
    insert_rows(pair, 0, row_count)
    pair.start_node("leaf-0")
    assert_repaired(pair, row_count)
    assert ("sending a snapshot" in (pair.directory / "leaf-1.log").read_text()) == expects_snapshot
