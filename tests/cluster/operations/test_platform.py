"""A node adapts to the limits of its machine, or refuses to start before it joins a cluster."""

import contextlib
import subprocess
from functools import partial

import pymysql
import pytest

from tests.cluster.harness import HOST, TWINLEAF, query
from tests.conftest import FIRST_PORT
from tests.faults.kernel_features import deny_kernel_feature, limit_descriptors

TOO_MANY_CONNECTIONS_ERROR = 1040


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
