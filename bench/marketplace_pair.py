"""The marketplace on one aggregator and one pair of leaves, whose cores the clients do not use."""

from __future__ import annotations

import argparse
import contextlib
import os
import random
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from bench.comparison.systems import Twinleaf, wait_until_idle
from bench.comparison.workloads import is_within_limits
from bench.process_statistics import read_memory_bytes
from tests.cluster.harness import Marketplace, run_program

MEBIBYTE = 2**20
SURVIVOR, VICTIM = "leaf-0", "leaf-1"
TIMEOUT_SECONDS = 86400


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scale", type=int, default=400, help="400 gives about 1 GiB of files on each leaf")
    add("--memory-mebibytes", type=int, default=512, help="each node's limit")
    add("--connections", type=int, default=512)
    add("--dashboard-rate", type=float, default=1, help="per second")
    add("--warmup", type=int, default=20, help="seconds of load before each measurement")
    add("--server-cores", type=int, default=8, help="the clients get the other cores")
    add("--aggregator-threads", type=int, default=4)
    add("--leaf-threads", type=int, default=3)
    add("--port", type=int, default=7000)
    add("--directory", default="/var/tmp", help="gets a temporary directory for the data")
    add("--data-directory", help="keeps the data there instead, and loads it only once")
    add("--skip-verify", action="store_true")
    return parser


def summarize_run(report: dict[str, Any]) -> str:
    seconds = [i for i, second in enumerate(report["timeline"]) if not is_within_limits(second)]
    return (
        f"{report['statements_per_second']:.0f}/s, p99 {report['reads']['p99_ms']:.1f}/"
        f"{report['writes']['p99_ms']:.1f} ms, {sum(report['errors'].values())} errors, "
        f"{len(seconds)} seconds over the limits {seconds[:12]}"
    )


class MarketplacePair:
    def __init__(self, system: Twinleaf, options: argparse.Namespace, victim_core_count: int):
        """With a `victim_core_count`, the restarts of VICTIM get that many cores of their own."""
        self.system = system
        self.cluster = system.cluster
        self._options = options
        self._marketplace = Marketplace(system.cluster, options.scale)
        cores = sorted(os.sched_getaffinity(0))
        self._server_cores, cores = cores[: options.server_cores], cores[options.server_cores :]
        self._victim_cores = cores[:victim_core_count] or self._server_cores
        self._client_cores = cores[victim_core_count:] or self._server_cores

    @contextlib.contextmanager
    def use_cores_of(self, leaf: str) -> Iterator[None]:
        """The processes that start meanwhile inherit those cores."""
        os.sched_setaffinity(0, self._victim_cores if leaf == VICTIM else self._server_cores)
        yield
        os.sched_setaffinity(0, self._client_cores)

    def run_action(self, action: str) -> None:
        command = self._marketplace.get_command(action)
        output = run_program(*command, timeout_seconds=TIMEOUT_SECONDS)
        peak_size = read_memory_bytes(self.cluster.get_pid(SURVIVOR), "VmHWM")
        print(
            output.strip(),
            f"A leaf has {self.cluster.get_stored_size(SURVIVOR) // MEBIBYTE} MiB of files",
            f"and has used {peak_size // MEBIBYTE} MiB of memory.",
            flush=True,
        )

    def start_run(self, rate: int, seconds: int) -> subprocess.Popen[str]:
        return self._marketplace.start_run(
            f"--rate={rate}",
            f"--duration={seconds}",
            f"--seed={random.randrange(2**31)}",
            f"--warmup={self._options.warmup}",
            f"--connections={self._options.connections}",
            f"--dashboard-rate={self._options.dashboard_rate}",
        )


@contextlib.contextmanager
def start_pair(
    options: argparse.Namespace, victim_core_count: int = 0
) -> Iterator[MarketplacePair]:
    """Loads the data unless the directory has it, and verifies it at the end."""
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        system = Twinleaf(
            Path(options.data_directory or directory),
            options.port,
            options.memory_mebibytes,
            options.aggregator_threads,
            options.leaf_threads,
        )
        pair = MarketplacePair(system, options, victim_core_count)
        try:
            with pair.use_cores_of(SURVIVOR):
                system.start()
            pair.cluster.wait_until_redundant(TIMEOUT_SECONDS)
            if not (system.directory / "ledger").exists():
                pair.run_action("load")
            wait_until_idle([system])
            yield pair
            if not options.skip_verify:
                pair.run_action("verify")
        finally:
            system.stop()
