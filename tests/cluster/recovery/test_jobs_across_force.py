"""A load or a backup that spans a FORCE command reports no success."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from tests.cluster.harness import query, wait_until
from tests.cluster.operations.test_backup import get_backup_path
from tests.cluster.operations.test_bulk_load import (
    CREATE_TABLE,
    ROW_COUNT,
    format_lines,
    load_file,
)

FORCE = "REMOVE LEAF 'leaf-1' FORCE"


@pytest.fixture
def solo_cluster(start_cluster):
    """A cluster with the table d.t, in which leaf-0 is stopped and leaf-1 has the only copies."""
    cluster = start_cluster(aggregators=5, leaves=2, threads=1, partitions=2)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        connection.select_db("d")
        query(connection, CREATE_TABLE)

    def count_voting_aggregators():
        nodes = cluster.get_status()["nodes"]
        return sum(node["role"] == "aggregator" and node["is_voter"] for node in nodes)

    wait_until(lambda: count_voting_aggregators() == 5, "voters without a leaf")
    cluster.kill_node("leaf-0", signal.SIGTERM)
    cluster.wait_until_available()
    return cluster


def leave_only_stale_leaf(cluster):
    cluster.kill_node("leaf-1")
    cluster.start_node("leaf-0")
    with cluster.connect() as connection:

        def get_states():
            return query(connection, "SELECT state FROM information_schema.leaves ORDER BY name")

        wait_until(
            lambda: [state == "offline" for (state,) in get_states()] == [False, True], "leaf-0"
        )


def test_load_whose_rows_were_discarded_has_an_unknown_outcome(solo_cluster, tmp_path):
    cluster, path = solo_cluster, tmp_path / "rows.tsv"
    path.write_text(format_lines(0, ROW_COUNT))
    with (
        cluster.connect(1, database="d", local_infile=True) as loader,
        cluster.connect(database="d") as fence_blocker,
        cluster.connect(database="d") as lock_blocker,
        cluster.connect() as observer,
        ThreadPoolExecutor(1) as pool,
    ):

        def wait_for_remaining_steps(count):
            def has_reached_step():
                jobs = query(observer, "SHOW SCHEMA JOBS")
                return any(job[1] == "LOAD DATA" and job[6] == count for job in jobs)

            wait_until(has_reached_step, f"{count} remaining steps")

        query(fence_blocker, "BEGIN")
        query(fence_blocker, "INSERT INTO t (line) VALUES (-1)")
        load = pool.submit(load_file, loader, path)
        wait_for_remaining_steps(4)
        query(lock_blocker, "BEGIN")
        query(lock_blocker, "INSERT INTO t (line) VALUES (-2)")
        query(fence_blocker, "ROLLBACK")
        wait_for_remaining_steps(3)  # The job can no longer be cancelled.
        leave_only_stale_leaf(cluster)
        query(observer, FORCE)
        with pytest.raises(pymysql.MySQLError, match="FORCE"):
            load.result()


def test_backup_fails(solo_cluster):
    cluster, directory = solo_cluster, get_backup_path(solo_cluster, 1, "b")
    with cluster.connect(1, database="d") as connection, ThreadPoolExecutor(1) as pool:
        query(connection, "CREATE TABLE u (id INT PRIMARY KEY, body MEDIUMBLOB)")
        for index in range(300):
            query(connection, f"INSERT INTO u VALUES ({index}, REPEAT('x', 400000))")
        backup = pool.submit(query, connection, "BACKUP DATABASE d TO 'b'")
        wait_until(lambda: list(directory.glob("rows-*")), "the first rows")
        leave_only_stale_leaf(cluster)
        was_complete = (directory / "manifest").exists()
        with cluster.connect() as operator:
            query(operator, FORCE)
        assert backup.exception() or was_complete
        assert (directory / "manifest").exists() == (not backup.exception())
