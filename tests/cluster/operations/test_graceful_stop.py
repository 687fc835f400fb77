"""On SIGTERM, an aggregator fails its health check, lets transactions end, and then exits."""

import signal
import socket
import time
import urllib.error
import urllib.request

import pymysql
import pytest
from pymysql.constants.COMMAND import COM_QUERY

from tests.cluster.harness import HOST, query, wait_until

AGGREGATOR = "aggregator-0"
SHUTDOWN_ERROR = 1053
INTERRUPTED_ERROR = 1317


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(leaves=2, partitions=4, threads=2)
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY)")
    return cluster


def is_ready(http_port):
    try:
        return urllib.request.urlopen(f"http://{HOST}:{http_port}/health/ready").status == 200
    except urllib.error.HTTPError:
        return False


def get_error_code(connection, sql):
    try:
        query(connection, sql)
    except pymysql.MySQLError as error:
        return error.args[0]


def send_without_reading(connection, sql):
    connection._sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    connection._execute_command(COM_QUERY, sql)
    connection._rfile.peek(1)


def wait_for_exit(cluster):
    log_path = cluster.directory / f"{AGGREGATOR}.log"
    wait_until(lambda: log_path.read_text().endswith("stopped\n"), "the exit")


def test_health_check_fails_first_and_open_transaction_commits(cluster):
    cluster.relaunch_node(AGGREGATOR, ["--drain-delay=3"])
    http_port = cluster.get_node(AGGREGATOR)["http_port"]
    wait_until(lambda: is_ready(http_port), "readiness")
    with cluster.connect() as writer:
        query(writer, "BEGIN")
        query(writer, "INSERT INTO d.t VALUES (1)")
        cluster.signal_node(AGGREGATOR, signal.SIGTERM)
        wait_until(lambda: not is_ready(http_port), "the health check to fail")
        late_client = cluster.connect()
        assert query(late_client, "SELECT COUNT(*) FROM d.t") == [(0,)]
        error_code = wait_until(lambda: get_error_code(late_client, "SELECT 1"), "the drain")
        assert error_code == SHUTDOWN_ERROR
        with pytest.raises(pymysql.MySQLError, match="refused"):
            cluster.connect()
        query(writer, "INSERT INTO d.t VALUES (2), (3)")
        query(writer, "COMMIT")
        wait_for_exit(cluster)
    with cluster.connect(1) as reader:
        assert query(reader, "SELECT COUNT(*) FROM d.t") == [(3,)]


def test_drain_timeout_interrupts_statements_and_rolls_back(cluster):
    cluster.relaunch_node(AGGREGATOR, ["--drain-timeout=2"])
    with cluster.connect() as writer, cluster.connect(1) as holder:
        for connection, row_id in ((holder, 1), (writer, 2)):
            query(connection, "BEGIN")
            query(connection, f"INSERT INTO d.t VALUES ({row_id})")
        cluster.signal_node(AGGREGATOR, signal.SIGTERM)
        assert get_error_code(writer, "INSERT INTO d.t VALUES (1)") == INTERRUPTED_ERROR
        wait_for_exit(cluster)
        assert query(holder, "SELECT id FROM d.t FOR UPDATE") == [(1,)]


def test_drain_timeout_ends_a_statement_that_waits_for_its_client(cluster):
    cluster.relaunch_node(AGGREGATOR, ["--drain-timeout=1"])
    writer = cluster.connect()
    query(writer, "BEGIN")
    query(writer, "INSERT INTO d.t VALUES " + ", ".join(f"({index})" for index in range(2000)))
    send_without_reading(writer, "SELECT REPEAT('x', 20000) FROM d.t")
    with cluster.connect(1) as reader:
        cluster.signal_node(AGGREGATOR, signal.SIGTERM)
        # The process exits 26 s after the signal at the latest, which would free the locks too.
        query(reader, "SET innodb_lock_wait_timeout = 20")
        assert query(reader, "SELECT id FROM d.t FOR UPDATE") == []


def test_pause_does_not_end_the_drain_delay(cluster):
    cluster.relaunch_node(AGGREGATOR, ["--drain-delay=60"])
    http_port = cluster.get_node(AGGREGATOR)["http_port"]
    wait_until(lambda: is_ready(http_port), "readiness")
    cluster.signal_node(AGGREGATOR, signal.SIGTERM)
    wait_until(lambda: not is_ready(http_port), "the health check to fail")
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        cluster.signal_node(AGGREGATOR, signal_number)
        time.sleep(0.2)
    time.sleep(1)
    with cluster.connect() as connection:
        assert query(connection, "SELECT 1") == [(1,)]
    cluster.kill_node(AGGREGATOR)
