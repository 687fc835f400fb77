"""A log whose output is blocked, as by a stalled disk or log collector, delays nothing."""

import fcntl
import os

PIPE_SIZE = 4096
STANDARD_INPUT = 0
STANDARD_ERROR = 2


def redirect_log_to_full_pipe():
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, PIPE_SIZE)
    os.write(writer, bytes(PIPE_SIZE))
    os.dup2(reader, STANDARD_INPUT)
    os.dup2(writer, STANDARD_ERROR)


def test_failover_succeeds_while_all_logs_are_blocked(start_cluster):
    cluster = start_cluster(leaves=2, partitions=4)
    for node in cluster.get_status()["nodes"]:
        cluster.relaunch_node(node["name"], prepare=redirect_log_to_full_pipe)
    cluster.kill_node("leaf-0")
    cluster.wait_until_available(timeout_seconds=10)
    assert cluster.get_node("leaf-1")["primary_count"] == 4
