"""Measures the start, idle cost, schema changes and failovers of a large cluster on one machine.

Run `/usr/bin/python3 -m bench.control_plane` from the repository's root. The default size takes
2,600 ports.
"""

from __future__ import annotations

import argparse
import collections
import contextlib
import itertools
import signal
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

import pymysql

from bench.process_statistics import read_memory_bytes, read_thread_cpu_seconds
from tests.cluster.harness import Cluster, query

SETTLE_SECONDS = 3
FAILOVER_TIMEOUT_SECONDS = 30
RETRY_DELAY_SECONDS = 0.02
TABLE_COUNT = 5


class Benchmark:
    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self._nodes = cluster.get_status()["nodes"]
        # Voters are the first candidates, so this aggregator is unlikely to become the master.
        client_index = min(
            range(1, len(cluster.mysql_ports)), key=lambda index: self._nodes[index]["is_voter"]
        )
        self._connection = cluster.connect(client_index)
        self._serials = itertools.count()

    def _read_cpu_seconds(self) -> collections.defaultdict[str, float]:
        """Returns the CPU time by role and thread name."""
        seconds = collections.defaultdict[str, float](float)
        for node in self._nodes:
            for name, thread_seconds in read_thread_cpu_seconds(node["pid"]):
                seconds[f"{node['role']} {name.partition('-')[0]}"] += thread_seconds
        return seconds

    def _retry_until_success(self, statements: Iterable[str]) -> float:
        """Runs `statements` until one succeeds, and returns the elapsed seconds."""
        start_time = time.monotonic()
        for sql in statements:
            with contextlib.suppress(pymysql.MySQLError):
                query(self._connection, sql)
                break
            if time.monotonic() > start_time + FAILOVER_TIMEOUT_SECONDS:
                raise TimeoutError(f"{sql} fails after {FAILOVER_TIMEOUT_SECONDS} s")
            time.sleep(RETRY_DELAY_SECONDS)
        return time.monotonic() - start_time

    def report_events(self) -> None:
        logs = "".join(path.read_text() for path in self._cluster.directory.glob("aggregator*.log"))
        counts = {kind: logs.count(f"kind={kind} ") for kind in ("master_elected", "leaf_failed")}
        print(f"events: {counts}")

    def measure_idle(self, seconds: float) -> None:
        start_time, start_seconds = time.monotonic(), self._read_cpu_seconds()
        time.sleep(seconds)
        elapsed_seconds = time.monotonic() - start_time
        cores = {
            name: (end_seconds - start_seconds[name]) / elapsed_seconds
            for name, end_seconds in self._read_cpu_seconds().items()
        }
        threads = ", ".join(f"{name} {value:.2f}" for name, value in cores.items() if value > 0.01)
        size = sum(read_memory_bytes(node["pid"], "RssAnon") for node in self._nodes)
        print(f"idle: {sum(cores.values()):.2f} cores ({threads}), {size / 2**30:.1f} GiB")

    def measure_schema_changes(self) -> None:
        query(self._connection, "CREATE DATABASE d")
        start_seconds = sum(self._read_cpu_seconds().values())
        start_time = time.monotonic()
        for index in range(TABLE_COUNT):
            query(self._connection, f"CREATE TABLE d.t{index} (id INT PRIMARY KEY)")
        latency = (time.monotonic() - start_time) / TABLE_COUNT
        cpu_seconds = (sum(self._read_cpu_seconds().values()) - start_seconds) / TABLE_COUNT
        print(f"CREATE TABLE: {latency:.2f} s, {cpu_seconds:.2f} s of CPU with the idle cost")

    def measure_leaf_failover(self, signal_number: signal.Signals) -> None:
        """Prints the time until a partition of the failed leaf accepts a write."""
        for key in self._serials:
            plan = query(self._connection, f"EXPLAIN SELECT * FROM d.t0 WHERE id = {key}")
            partition_id = " ".join(row[0] for row in plan).split("partitions=")[1].split()[0]
            ((leaf_name,),) = query(
                self._connection,
                "SELECT primary_leaf FROM information_schema.cluster_partitions "
                f"WHERE partition_id = {partition_id}",
            )
            # The partner of a leaf that has already failed must keep running.
            if any(node.get("partner") == leaf_name for node in self._nodes):
                break
        self._fail_node(leaf_name, signal_number)
        seconds = self._retry_until_success(itertools.repeat(f"REPLACE INTO d.t0 VALUES ({key})"))
        print(f"leaf, {signal_number.name}: {seconds:.2f} s")

    def measure_master_failover(self, signal_number: signal.Signals) -> None:
        """Prints the time until a schema change succeeds."""
        master_name = self._cluster.find_master()
        assert master_name is not None
        self._fail_node(master_name, signal_number)
        seconds = self._retry_until_success(f"CREATE DATABASE d{index}" for index in self._serials)
        print(f"master, {signal_number.name}: {seconds:.2f} s")

    def _fail_node(self, name: str, signal_number: signal.Signals) -> None:
        time.sleep(SETTLE_SECONDS)
        self._nodes = [node for node in self._nodes if node["name"] != name]
        self._cluster.signal_node(name, signal_number)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--leaves", type=int, default=1000)
    parser.add_argument("--aggregators", type=int, default=200)
    parser.add_argument("--partitions", type=int, default=16_000)
    parser.add_argument("--idle-seconds", type=float, default=10)
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--directory", default="/var/tmp")
    options = parser.parse_args()
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        Cluster(
            Path(directory),
            options.port,
            aggregators=options.aggregators,
            leaves=options.leaves,
            partitions=options.partitions,
            memory_limit="512MiB",
        ) as cluster,
    ):
        print(f"start: {time.monotonic() - start_time:.1f} s")
        time.sleep(SETTLE_SECONDS)
        benchmark = Benchmark(cluster)
        benchmark.report_events()
        benchmark.measure_idle(options.idle_seconds)
        benchmark.measure_schema_changes()
        benchmark.report_events()
        for signal_number in (signal.SIGKILL, signal.SIGSTOP):
            benchmark.measure_leaf_failover(signal_number)
            benchmark.measure_master_failover(signal_number)
        benchmark.report_events()


if __name__ == "__main__":
    main()
