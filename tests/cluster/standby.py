"""Loses a loaded cluster and promotes its standby, for a test and for a benchmark."""

from __future__ import annotations

import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, Cluster, Marketplace, query, wait_until


@dataclass
class RegionLoss:
    # From the first acknowledged write that the standby lacks until the loss of the source.
    lost_seconds: float
    # From the loss of the source until the standby has committed a write.
    promotion_seconds: float
    # Of the standby, before any node fails.
    max_lag_seconds: float
    # The lost writes that were acknowledged before the time of the promoted state.
    missing_early_ids: list[int]


def read_applied_time(connection: pymysql.Connection) -> str:
    return str(query(connection, "SHOW STANDBY STATUS")[0][2] or "")


def wait_until_applied(connection: pymysql.Connection) -> None:
    """Returns once the standby has all that its source on this machine has acknowledged."""
    now = str(query(connection, "SELECT NOW(6)")[0][0])
    wait_until(lambda: read_applied_time(connection) >= now, "the standby", 300)


def insert_heartbeats(connection: pymysql.Connection) -> dict[int, float]:
    """Returns the wall time of each acknowledgement by id, once the connection is lost."""
    times = {}
    with connection:
        for row_id in itertools.count():
            try:
                query(connection, f"INSERT INTO marketplace.heartbeats VALUES ({row_id})")
                times[row_id] = time.time()
            except pymysql.MySQLError as error:
                if error.args[0] != RETRYABLE_ERROR:
                    break
            time.sleep(0.005)
    return times


def kill_cluster(cluster: Cluster) -> float:
    """Returns the wall time of the end."""
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["running"]]
    for name in names:
        cluster.signal_node(name, signal.SIGKILL)
    return time.time()


def lose_region(
    source: Cluster, standby: Cluster, scale: int, rate: int, steady_seconds: float
) -> RegionLoss:
    """Runs the loaded marketplace, kills a leaf and the master, and then kills all other nodes."""
    marketplace = Marketplace(source, scale, source.mysql_ports[1:])
    with standby.connect() as connection, ThreadPoolExecutor() as pool:
        heartbeat_connection = source.connect(1)
        query(heartbeat_connection, "CREATE TABLE marketplace.heartbeats (id INT PRIMARY KEY)")
        wait_until_applied(connection)
        run = marketplace.start_run(f"--rate={rate}", "--connections=64", "--duration=3600")
        heartbeats = pool.submit(insert_heartbeats, heartbeat_connection)
        lags = []
        try:
            deadline = time.monotonic() + steady_seconds
            while time.monotonic() < deadline:
                lags.append(float(query(connection, "SHOW STANDBY STATUS")[0][3]))
                time.sleep(0.1)
            source.kill_node("leaf-1")
            source.kill_node("aggregator-0")
            wait_until_applied(connection)
        finally:
            loss_time = kill_cluster(source)
            run.kill()
            run.communicate()
        query(connection, "SET time_zone = '+00:00'")
        query(connection, "PROMOTE STANDBY")
        state_time = query(connection, "SHOW WARNINGS")[0][2].rpartition(" of ")[2]
        query(connection, "INSERT INTO marketplace.heartbeats VALUES (-1)")
        promotion_seconds = time.time() - loss_time
        state_seconds = query(connection, "SELECT UNIX_TIMESTAMP(%s)", state_time)[0][0]
        ids = {row[0] for row in query(connection, "SELECT id FROM marketplace.heartbeats")}
    # With an empty ledger, this checks the invariants that span tables and partitions.
    (standby.directory / "ledger").mkdir()
    Marketplace(standby, scale).verify()
    lost_times = {row_id: end for row_id, end in heartbeats.result().items() if row_id not in ids}
    return RegionLoss(
        loss_time - min(lost_times.values(), default=loss_time),
        promotion_seconds,
        max(lags),
        [row_id for row_id, end in lost_times.items() if end < state_seconds],
    )
