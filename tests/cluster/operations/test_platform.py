"""A node adapts to the limits of its machine, or refuses to start before it joins a cluster."""

import contextlib
import os
import subprocess
from functools import partial

import pymysql
import pytest

from tests.cluster.harness import HOST, TWINLEAF, query, wait_until, write_with_retries
from tests.conftest import FIRST_PORT
from tests.faults.kernel_features import deny_kernel_feature, limit_descriptors

TOO_MANY_CONNECTIONS_ERROR = 1040


def count_table_files(cluster, name):
    return len(list((cluster.directory / name).glob("shard-*/rows/*.sst")))


@pytest.mark.parametrize(
    ("prepare", "cause"),
    [
        (partial(deny_kernel_feature, "direct I/O"), "direct I/O"),
        (partial(deny_kernel_feature, "epoll_pwait2"), "epoll_pwait2"),
        (partial(limit_descriptors, 64), "RLIMIT_NOFILE is 64"),
    ],
)
def test_leaf_names_what_it_lacks_before_it_has_an_identity(prepare, cause, tmp_path):
    command = [TWINLEAF, "leaf", f"--data-dir={tmp_path}", f"--listen={HOST}:{FIRST_PORT + 100}"]
    result = subprocess.run(
        command, preexec_fn=prepare, capture_output=True, text=True, timeout=20, check=False
    )
    assert result.returncode == 1
    assert cause in result.stderr
    assert not list(tmp_path.iterdir())


def test_leaves_run_without_io_uring(start_cluster):
    cluster = start_cluster(leaves=2, partitions=4)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY)")
        for row_id, leaf in enumerate(("leaf-0", "leaf-1", "leaf-0")):
            cluster.relaunch_node(leaf, prepare=partial(deny_kernel_feature, "io_uring"))
            query(connection, f"INSERT INTO d.t VALUES ({row_id})")
            assert "io_uring is unavailable" in (cluster.directory / f"{leaf}.log").read_text()
        assert query(connection, "SELECT COUNT(*) FROM d.t") == [(3,)]


def test_start_removes_only_unfinished_saved_copies(start_cluster):
    cluster = start_cluster(aggregators=1, leaves=2, partitions=4)
    directory = cluster.directory / "leaf-1" / "shard-0" / "diverged"
    directory.mkdir()
    for name in ("partition-0-epoch-1-lsn-5", "partition-1-epoch-1-lsn-5.tmp"):
        (directory / name).write_text("rows")
    cluster.relaunch_node("leaf-1")
    assert os.listdir(directory) == ["partition-0-epoch-1-lsn-5"]


def test_connection_limit_follows_the_descriptor_limit(start_cluster):
    cluster = start_cluster(leaves=2, partitions=4)
    cluster.relaunch_node("aggregator-0", prepare=partial(limit_descriptors, 256))
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(cluster.connect()) for _ in range(192)]
        with pytest.raises(pymysql.MySQLError) as error:
            cluster.connect()
        assert error.value.args[0] == TOO_MANY_CONNECTIONS_ERROR
        assert query(connections[0], "SELECT @@max_connections") == [(192,)]
        query(connections[0], "CREATE DATABASE d")


def test_table_files_leave_descriptors_for_the_logs(start_cluster):
    cluster = start_cluster(
        aggregators=1, leaves=2, threads=8, partitions=96, memory_limit="768MiB"
    )
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        query(connection, "USE d")
        query(connection, "CREATE TABLE t (id INT PRIMARY KEY, body MEDIUMTEXT)")
        # After a checkpoint, a new copy comes from a snapshot, and has two table files.
        for first_id in range(0, 2000, 100):
            rows = (f"({first_id + i}, REPEAT('x', 60000))" for i in range(100))
            write_with_retries(connection, f"REPLACE INTO t VALUES {','.join(rows)}")
        cluster.kill_node("leaf-1")
        cluster.erase_node("leaf-1")
        cluster.start_node("leaf-1")
        wait_until(lambda: count_table_files(cluster, "leaf-1") > 128, "the rebuild's files", 20)
        cluster.wait_until_redundant()
        cluster.relaunch_node("leaf-1", prepare=partial(limit_descriptors, 256))
        assert [row[1] for row in query(connection, "CHECK REPLICAS")] == ["equal"] * 96
    assert len(os.listdir(f"/proc/{cluster.get_pid('leaf-1')}/fd")) < 192
