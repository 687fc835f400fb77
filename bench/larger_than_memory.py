"""Runs the marketplace on one pair of leaves whose data is ten times their memory limit.

It kills a leaf under load, refills it and lets it take its primaries back. Then it offers fixed
rates with one leaf down, and verifies the data. Run `/usr/bin/python3 -m bench.larger_than_memory`
from the repository's root.
"""

from __future__ import annotations

import argparse
import os
import random
import tempfile
import time
from pathlib import Path
from typing import Any

from bench.comparison.systems import Twinleaf, wait_until_idle
from bench.comparison.workloads import Stopwatch, is_within_limits
from bench.file_cache import evict_files
from bench.process_statistics import read_memory_bytes
from tests.cluster.harness import Marketplace, run_program, wait_until

MEBIBYTE = 2**20
SURVIVOR, VICTIM = "leaf-0", "leaf-1"
PHASE_SECONDS = 15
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
        stored_size = self._system.cluster.get_stored_size(SURVIVOR)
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
        seconds = [i for i, second in enumerate(report["timeline"]) if not is_within_limits(second)]
        return (
            f"{report['statements_per_second']:.0f}/s, p99 {report['reads']['p99_ms']:.1f}/"
            f"{report['writes']['p99_ms']:.1f} ms, {sum(report['errors'].values())} errors, "
            f"{len(seconds)} seconds over the limits {seconds[:12]}"
        )

    def measure_refill(self, rate: int) -> None:
        cluster = self._system.cluster
        run = self._marketplace.start_run(*self._get_arguments(rate, TIMEOUT_SECONDS))
        time.sleep(PHASE_SECONDS)
        self._system.kill_leaf()
        cluster.erase_node(VICTIM)
        time.sleep(PHASE_SECONDS)
        start_time = time.monotonic()
        self.start_servers()
        refill_seconds = time.monotonic() - start_time
        wait_until(
            lambda: (
                cluster.get_node(VICTIM)["primary_count"]
                == cluster.get_node(SURVIVOR)["primary_count"]
            ),
            "the failback",
        )
        time.sleep(PHASE_SECONDS)
        summary = self._summarize_run(self._marketplace.finish_run(run, interrupt=True))
        print(f"kill at {PHASE_SECONDS} s, refill in {refill_seconds:.0f} s: {summary}")

    def measure_rate(self, label: str, rate: int) -> None:
        stopwatch = Stopwatch(self._system)
        report = self._marketplace.run(*self._get_arguments(rate, self._options.duration))
        cpu = stopwatch.stop(sum(second["statement_count"] for second in report["timeline"]))
        print(f"{label}: {self._summarize_run(report)}, {cpu.cpu_microseconds:.0f} us", flush=True)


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
