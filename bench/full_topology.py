"""Measures many nodes on one machine: by default 40 aggregators, 200 leaves and 3,200 partitions.

Run `/usr/bin/python3 -m bench.full_topology` from the repository's root.
"""

from __future__ import annotations

import argparse
import statistics
import tempfile
import time
from pathlib import Path

from bench.process_statistics import read_cpu_seconds, read_memory_bytes
from tests.cluster.harness import Cluster, Marketplace, query

IDLE_CONNECTIONS_PER_AGGREGATOR = 2500
FAN_OUT_COUNT = 100


class Benchmark:
    def __init__(self, cluster: Cluster, options: argparse.Namespace):
        self._cluster = cluster
        self._options = options
        self._marketplace = Marketplace(cluster, options.scale)
        self._nodes = cluster.get_status()["nodes"]

    def _get_cpu_seconds(self) -> float:
        return sum(read_cpu_seconds(node["pid"]) for node in self._nodes)

    def _sum_memory(self, field: str, role: str = "") -> int:
        nodes = (node for node in self._nodes if role in node["role"])
        return sum(read_memory_bytes(node["pid"], field) for node in nodes)

    def _measure_cores(self, seconds: float) -> float:
        start_time, start_cpu_seconds = time.monotonic(), self._get_cpu_seconds()
        time.sleep(seconds)
        return (self._get_cpu_seconds() - start_cpu_seconds) / (time.monotonic() - start_time)

    def measure_idle(self) -> None:
        cores = self._measure_cores(3)
        print(f"idle: {cores:.2f} cores, {self._sum_memory('Pss') / 2**30:.1f} GiB")

    def load(self) -> None:
        self._marketplace.load()

    def measure_connections(self) -> None:
        size_before = self._sum_memory("RssAnon", "aggregator")
        count = IDLE_CONNECTIONS_PER_AGGREGATOR * self._options.aggregators
        arguments = [f"--connections={count}", "--rate=100", "--dashboard-rate=0"]
        run = self._marketplace.start_run(*arguments, "--duration=1")
        size = (self._sum_memory("RssAnon", "aggregator") - size_before) / count
        self._marketplace.finish_run(run)
        print(f"{count} connections: {size / 1024:.1f} KiB each")

    def measure_fan_out(self) -> None:
        milliseconds = []
        with self._cluster.connect(database="marketplace") as connection:
            query(connection, "CREATE TABLE small (id INT PRIMARY KEY, amount INT)")
            query(
                connection, f"INSERT INTO small VALUES {','.join(f'({i},1)' for i in range(9999))}"
            )
            for _ in range(FAN_OUT_COUNT):
                start_time = time.monotonic()
                assert query(connection, "SELECT SUM(amount) FROM small") == [(9999,)]
                milliseconds.append((time.monotonic() - start_time) * 1000)
        print(
            f"fan-out: median {statistics.median(milliseconds):.1f} ms, max {max(milliseconds):.1f}"
        )

    def measure_load(self, rate: int, dashboard_rate: int) -> None:
        options = self._options
        run = self._marketplace.start_run(
            f"--rate={rate}",
            f"--dashboard-rate={dashboard_rate}",
            f"--connections={options.connections}",
            f"--checkout-zipf={options.checkout_zipf}",
            f"--protocol={options.protocol}",
            f"--warmup={options.warmup}",
            f"--duration={options.duration}",
        )
        time.sleep(options.warmup)
        cores = self._measure_cores(options.duration - 1)
        report = self._marketplace.finish_run(run)
        achieved = report["statements_per_second"]
        print(
            f"offered {rate}, {dashboard_rate} dashboards/s: {achieved:.0f}/s, "
            f"{cores * 1e6 / achieved:.0f} us, p99 {report['reads']['p99_ms']:.1f} / "
            f"{report['writes']['p99_ms']:.1f} ms, {sum(report['errors'].values())} errors"
        )

    def verify(self) -> None:
        self._marketplace.verify()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--aggregators", type=int, default=40)
    parser.add_argument("--leaves", type=int, default=200)
    parser.add_argument("--rates", type=int, nargs="+", default=[50_000, 100_000, 150_000])
    parser.add_argument("--connections", type=int, default=25_000)
    parser.add_argument("--checkout-zipf", type=float, default=0.8)
    parser.add_argument("--protocol", default="text")
    parser.add_argument("--scale", type=int, default=20)
    parser.add_argument("--warmup", type=int, default=5)
    parser.add_argument("--duration", type=int, default=10)
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--directory", default="/var/tmp")
    options = parser.parse_args()
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        Cluster(
            Path(directory), options.port, options.aggregators, leaves=options.leaves
        ) as cluster,
    ):
        print(f"start: {time.monotonic() - start_time:.1f} s")
        benchmark = Benchmark(cluster, options)
        benchmark.measure_idle()
        benchmark.load()
        benchmark.measure_connections()
        benchmark.measure_fan_out()
        benchmark.measure_load(options.rates[0], dashboard_rate=0)
        for rate in options.rates:
            benchmark.measure_load(rate, dashboard_rate=1)
        benchmark.verify()


if __name__ == "__main__":
    main()
