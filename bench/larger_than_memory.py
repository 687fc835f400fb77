"""Runs the marketplace on one pair of leaves whose data is ten times their memory limit.

It kills a leaf under load, refills it and lets it take its primaries back. Then it offers fixed
rates with one leaf down, and verifies the data. Run `/usr/bin/python3 -m bench.larger_than_memory`
from the repository's root.
"""

from __future__ import annotations

import argparse
import itertools
import os
import random
import shutil
import statistics
import tempfile
import time
from pathlib import Path
from typing import Any

from bench.comparison.systems import Twinleaf, wait_until_idle
from bench.comparison.workloads import is_within_limits
from bench.file_cache import evict_files
from bench.process_statistics import read_memory_bytes, read_thread_nanoseconds
from tests.cluster.harness import Marketplace, run_program, wait_until

MEBIBYTE = 2**20
SURVIVOR, VICTIM = "leaf-0", "leaf-1"
PHASE_SECONDS = 15
RECOVERY_SECONDS = 5
TIMEOUT_SECONDS = 86400


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scale", type=int, default=400, help="of the marketplace")
    add("--memory-mebibytes", type=int, default=512, help="each node's limit")
    add("--connections", type=int, default=512)
    add("--refill-rates", type=int, nargs="*", default=[50_000], help="during kill and refill")
    add("--rates", type=int, nargs="*", default=[100_000], help="0 is a closed loop")
    add("--disk-rates", type=int, nargs="*", default=[60_000], help="with the files evicted")
    add("--dashboard-rates", type=float, nargs="+", default=[1], help="each rate runs with each")
    add("--duration", type=int, default=300, help="seconds at each rate")
    add("--warmup", type=int, default=20, help="seconds before those")
    add("--server-cores", type=int, default=8, help="the clients get the other cores")
    add("--aggregator-threads", type=int, default=3)
    add("--leaf-threads", type=int, default=4)
    add("--port", type=int, default=7000)
    add("--directory", default="/var/tmp", help="gets a temporary directory for the data")
    add("--data-directory", help="keeps the data there instead, and loads it only once")
    add("--skip-verify", action="store_true")
    return parser.parse_args()


class Benchmark:
    def __init__(self, system: Twinleaf, options: argparse.Namespace):
        self._system = system
        self._options = options
        self._marketplace = Marketplace(system.cluster, options.scale)
        cores = sorted(os.sched_getaffinity(0))
        self._server_cores = cores[: options.server_cores]
        self._client_cores = cores[options.server_cores :] or cores

    def start_servers(self) -> None:
        """Starts those that are not running, and waits until each partition has two copies."""
        os.sched_setaffinity(0, self._server_cores)
        self._system.start()
        os.sched_setaffinity(0, self._client_cores)

    def run_action(self, action: str) -> None:
        command = self._marketplace.get_command(action)
        output = run_program(*command, timeout_seconds=TIMEOUT_SECONDS)
        paths = (self._system.directory / SURVIVOR).rglob("*.sst")
        stored_size = sum(path.stat().st_size for path in paths if path.exists())
        peak_size = read_memory_bytes(self._system.cluster.get_pid(SURVIVOR), "VmHWM")
        print(
            output.strip(),
            f"A leaf has {stored_size // MEBIBYTE} MiB of files",
            f"and has used {peak_size // MEBIBYTE} MiB of memory.",
        )

    def _get_arguments(self, rate: int, seconds: int) -> list[str]:
        options = {"rate": rate, "duration": seconds, "seed": random.randrange(2**31)}
        options["warmup"] = self._options.warmup
        options["connections"] = self._options.connections
        return [f"--{name}={value}" for name, value in options.items()]

    @staticmethod
    def _summarize_run(report: dict[str, Any]) -> str:
        seconds = [
            f"{index}: {second['reads']['p99_ms']:.0f}/{second['writes']['p99_ms']:.0f}"
            for index, second in enumerate(report["timeline"])
            if not is_within_limits(second)
        ]
        return (
            f"{report['statements_per_second']:.0f}/s, p99 {report['reads']['p99_ms']:.1f}/"
            f"{report['writes']['p99_ms']:.1f} ms, {sum(report['errors'].values())} errors, "
            f"{len(seconds)} seconds over the limits ({', '.join(seconds[:20])})"
        )

    @staticmethod
    def _summarize_seconds(seconds: list[dict[str, Any]]) -> str:
        reads, writes = (
            sorted(second[kind]["p99_ms"] for second in seconds) for kind in ("reads", "writes")
        )
        return (
            f"{statistics.mean(second['statement_count'] for second in seconds):.0f}/s, p99 of the"
            f" median second {statistics.median(reads):.1f}/{statistics.median(writes):.1f} ms and"
            f" of the worst {reads[-1]:.0f}/{writes[-1]:.0f} ms,"
            f" {sum(not is_within_limits(second) for second in seconds)} of {len(seconds)} seconds"
            f" over the limits, {sum(sum(second['errors'].values()) for second in seconds)} errors"
        )

    def _count_primaries(self) -> set[int]:
        nodes = self._system.cluster.get_status()["nodes"]
        return {node["primary_count"] for node in nodes if node["name"] in (SURVIVOR, VICTIM)}

    def measure_refill(self, rate: int) -> None:
        run = self._marketplace.start_run(*self._get_arguments(rate, TIMEOUT_SECONDS))
        start_time = time.monotonic()
        time.sleep(self._options.warmup + PHASE_SECONDS)
        kill_time = time.monotonic() - start_time
        self._system.kill_leaf()
        # Deleting the files now would load the survivor's disk.
        old_disk = (self._system.directory / VICTIM).rename(self._system.directory / "old-disk")
        time.sleep(PHASE_SECONDS)
        launch_time = time.monotonic() - start_time
        self.start_servers()
        refill_time = time.monotonic() - start_time
        wait_until(lambda: len(self._count_primaries()) == 1, "the failback")
        time.sleep(PHASE_SECONDS)
        timeline = self._marketplace.finish_run(run, interrupt=True)["timeline"]
        shutil.rmtree(old_disk)
        print(f"refill at {rate}/s in {refill_time - launch_time:.1f} s")
        phase_starts = {
            "healthy": self._options.warmup,
            "failover": kill_time,
            "one leaf": kill_time + RECOVERY_SECONDS,
            "refill": launch_time,
            "failback and after": refill_time + 1,
        }
        bounds = itertools.pairwise([*map(int, phase_starts.values()), len(timeline)])
        for phase, (start, end) in zip(phase_starts, bounds, strict=True):
            print(f"  {phase}: {self._summarize_seconds(timeline[start:end])}", flush=True)

    def measure_rate(self, label: str, rate: int) -> None:
        for dashboard_rate in self._options.dashboard_rates:
            arguments = self._get_arguments(rate, self._options.duration)
            arguments.append(f"--dashboard-rate={dashboard_rate}")
            self._measure_run(f"{label}, {dashboard_rate:g} dashboards/s", arguments)

    def _measure_run(self, label: str, arguments: list[str]) -> None:
        start_times = read_thread_nanoseconds(self._system.get_pids())
        report = self._marketplace.run(*arguments)
        times = read_thread_nanoseconds(self._system.get_pids()) - start_times
        divisor = 1000 * sum(second["statement_count"] for second in report["timeline"])
        shares = ", ".join(f"{name} {value / divisor:.1f}" for name, value in times.most_common(6))
        cpu = f"{times.total() / divisor:.0f} us ({shares})"
        print(f"{label}: {self._summarize_run(report)}, {cpu}", flush=True)


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        system = Twinleaf(
            Path(options.data_directory or directory),
            options.port,
            options.memory_mebibytes,
            options.aggregator_threads,
            options.leaf_threads,
        )
        benchmark = Benchmark(system, options)
        try:
            benchmark.start_servers()
            if not (system.directory / "ledger").exists():
                benchmark.run_action("load")
            wait_until_idle([system])
            for rate in options.refill_rates:
                benchmark.measure_refill(rate)
            if options.rates or options.disk_rates:
                system.kill_leaf()
            for rate in options.rates:
                benchmark.measure_rate("cached files", rate)
            with evict_files(system.list_data_files):
                for rate in options.disk_rates:
                    benchmark.measure_rate("evicted files", rate)
            if not options.skip_verify:
                benchmark.run_action("verify")
        finally:
            system.stop()


if __name__ == "__main__":
    main()
