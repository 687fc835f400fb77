"""The leaves' resolution of a failed aggregator's commits while there is no master."""

from __future__ import annotations

import contextlib
import signal
import threading

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, Cluster, query, wait_until
from tests.known_bugs import assert_known_bug_fixed, known_bug

WRITER_COUNT = 32
ROWS_PER_WRITER = 10
LOCK_WAIT_TIMEOUT_ERROR = 1205


def are_locks_released(cluster: Cluster, failed_aggregator_count: int) -> bool:
    """Kills aggregators during commits. The three aggregators are the only pair's witnesses."""
    connection = cluster.connect(2)
    query(connection, "CREATE DATABASE d")
    query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY, v INT)")
    rows = ", ".join(f"({index}, 0)" for index in range(WRITER_COUNT * ROWS_PER_WRITER))
    query(connection, f"INSERT INTO d.t VALUES {rows}")
    query(connection, "SET GLOBAL auto_master_election = OFF")
    query(connection, "SET innodb_lock_wait_timeout = 3")

    def update_rows(index: int) -> None:
        ids = tuple(range(index * ROWS_PER_WRITER, (index + 1) * ROWS_PER_WRITER))
        with contextlib.suppress(pymysql.OperationalError), cluster.connect(0) as writer:
            while True:
                query(writer, f"UPDATE d.t SET v = v + 1 WHERE id IN {ids}")

    for index in range(WRITER_COUNT):
        threading.Thread(target=update_rows, args=(index,), daemon=True).start()
    wait_until(lambda: query(connection, "SELECT MIN(v) FROM d.t")[0][0], "all writers")
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for index in reversed(range(failed_aggregator_count)):
            cluster.signal_node(f"aggregator-{index}", signal_number)
    try:
        query(connection, "UPDATE d.t SET v = 0")
    except pymysql.OperationalError as error:
        if error.args[0] not in (RETRYABLE_ERROR, LOCK_WAIT_TIMEOUT_ERROR):
            raise
        return False
    return True


def test_commits_are_resolved_without_master_and_one_witness(start_cluster):
    assert are_locks_released(start_cluster(leaves=2), failed_aggregator_count=1)


@known_bug("journal/bugs/open/resolution-needs-witnesses.md", is_deterministic=False)
def test_commits_are_resolved_without_master_and_two_witnesses(start_cluster):
    assert_known_bug_fixed(
        are_locks_released(start_cluster(leaves=2), failed_aggregator_count=2),
        "the rows of the failed aggregator's commits stay locked",
    )
