"""Measures the binary log: its cost, its lag, its pause at a failover and the rate of one stream.

Run `make build` first, then `/usr/bin/python3 -m bench.binary_log` from the repository's root.
"""

from __future__ import annotations

import argparse
import itertools
import signal
import struct
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tests.cluster.binary_log.replica import get_position
from tests.cluster.harness import BUILD_DIRECTORY, Cluster, Marketplace, query

GTID_EVENT = 33
BINLOG_DUMP_COMMAND = 0x12
ROWS_PER_UPDATE = 10
UPDATE_COUNT = 100_000


def read_events(cluster: Cluster, file_name: str, offset: int, server_id: int) -> Iterator[bytes]:
    """With a `server_id` of 0, the events end at the present."""
    connection: Any = cluster.connect(2)
    with connection:
        query(connection, "SET @source_binlog_checksum = 'CRC32', @source_heartbeat_period = 1e8")
        request = struct.pack("<IHI", offset, 0, server_id) + file_name.encode()
        connection._execute_command(BINLOG_DUMP_COMMAND, request)
        while not (packet := connection._read_packet()).is_eof_packet():
            yield packet.get_all_data()[1:]


def follow_log(cluster: Cluster, seconds: float) -> list[tuple[float, float]]:
    """Returns the arrival time and the lag of each transaction of the next `seconds`."""
    samples = []
    with cluster.connect() as connection:
        file_name, offset, _ = get_position(connection)
    start = time.time()
    events = read_events(cluster, file_name, offset, server_id=1)
    for event in itertools.takewhile(lambda _: time.time() < start + seconds, events):
        # The first seconds include the computation of the file up to the start position.
        if event[4] == GTID_EVENT and (now := time.time()) > start + 2:
            samples.append((now, now - int.from_bytes(event[61:68], "little") / 1e6))
    return samples


def measure_cost(cluster: Cluster, marketplace: Marketplace) -> None:
    with cluster.connect() as connection:
        for setting in ("OFF", "ON"):
            query(connection, f"SET GLOBAL log_bin = {setting}")
            report = marketplace.run("--connections=256", "--duration=5", "--warmup=1")
            print(f"log_bin={setting}: {report['statements_per_second']:.0f} statements/s")


def measure_lag(
    cluster: Cluster,
    marketplace: Marketplace,
    leaf: str | None,
    signal_number: int = signal.SIGKILL,
) -> None:
    run = marketplace.start_run("--connections=256", "--rate=20000", "--duration=600")
    with ThreadPoolExecutor() as executor:
        result = executor.submit(follow_log, cluster, 7)
        if leaf:
            time.sleep(3)
            cluster.signal_node(leaf, signal_number)
        samples = result.result()
    marketplace.finish_run(run, interrupt=True)
    lags = sorted(lag for _, lag in samples)
    pause = max(later[0] - earlier[0] for earlier, later in itertools.pairwise(samples))
    print(
        f"failed leaf {leaf}: {len(lags)} transactions, lag p50 {lags[len(lags) // 2]:.3f} s,"
        f" p99 {lags[len(lags) * 99 // 100]:.3f} s, longest pause {pause:.3f} s"
    )


def measure_rate(cluster: Cluster) -> None:
    """Times a reader on a backlog of updates."""

    def update_rows(client_index: int) -> None:
        with cluster.connect(client_index % 3) as client:
            for index in range(client_index, UPDATE_COUNT, 16):
                query(client, "UPDATE rate.t SET n = n + 1 WHERE k = %s", index % 1000)

    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE rate")
        query(
            connection,
            "CREATE TABLE rate.t (k INT, id INT, n BIGINT, price DECIMAL(12,2), created DATETIME,"
            " note VARCHAR(200), PRIMARY KEY (k, id), SHARD KEY (k))",
        )
        keys = itertools.product(range(1000), range(ROWS_PER_UPDATE))
        rows = (f"({k}, {i}, 0, 19.99, '2026-01-02 03:04:05', '{k:0100}')" for k, i in keys)
        query(connection, f"INSERT INTO rate.t VALUES {','.join(rows)}")
        query(connection, "SET GLOBAL log_bin = ON")
        file_name, _, _ = get_position(connection)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(update_rows, range(16)))
    start = time.monotonic()
    events = read_events(cluster, file_name, 4, server_id=0)
    assert sum(event[4] == GTID_EVENT for event in events) == UPDATE_COUNT
    rate = UPDATE_COUNT * ROWS_PER_UPDATE / (time.monotonic() - start)
    print(f"one stream: {rate:.0f} rows/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=23000)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory,
        Cluster(Path(directory), arguments.base_port, threads=2) as cluster,
    ):
        marketplace = Marketplace(cluster, scale=5)
        marketplace.load()
        measure_rate(cluster)
        measure_cost(cluster, marketplace)
        measure_lag(cluster, marketplace, None)
        measure_lag(cluster, marketplace, "leaf-1")
        measure_lag(cluster, marketplace, "leaf-3", signal.SIGSTOP)
        cluster.kill_node("leaf-3")


if __name__ == "__main__":
    main()
