"""Measures Twinleaf and its peers in turn, on the same cores and disk.

Run `scripts/install-packages bench/comparison/packages.txt` and `make build` first, then
`/usr/bin/python3 -m bench.comparison` from the repository's root.
"""

from __future__ import annotations

import argparse
import contextlib
import logging
import os
import re
import statistics
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat
from pathlib import Path

from bench.comparison.systems import Mariadb, Mysql, Postgresql, System, Twinleaf, wait_until_idle
from bench.comparison.workloads import CALLS, WORKLOADS, Measurement, Workload
from bench.file_cache import evict_files

PEERS: dict[str, type[System]] = {"postgresql": Postgresql, "mariadb": Mariadb, "mysql": Mysql}
# "previous" runs --previous-program. "_leaf_down" kills one leaf after the data has been loaded.
SYSTEMS = ("twinleaf", "twinleaf_leaf_down", "previous", "previous_leaf_down", *PEERS)
SYSTEM_SYNTAX = "NAME[/AGGREGATOR_THREADS+LEAF_THREADS][:CONNECTION_COUNT...]"
# The batches of 256 connections exceed the memory limit of a leaf with 512 MiB.
LOAD_CONNECTION_COUNT = 16


def parse_system(text: str) -> tuple[str, list[int]]:
    """Returns the name, with its thread counts, and the connection counts."""
    if not re.fullmatch(rf"({'|'.join(SYSTEMS)})(/\d+\+\d+)?(:\d+)*", text):
        raise argparse.ArgumentTypeError(
            f"'{text}' is not {SYSTEM_SYNTAX} with one of {', '.join(SYSTEMS)}"
        )
    name, *connection_counts = text.split(":")
    return name, [int(count) for count in connection_counts]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add(
        "--systems",
        nargs="+",
        type=parse_system,
        default=[parse_system(name) for name in ("twinleaf", "postgresql", "mariadb")],
        metavar=SYSTEM_SYNTAX,
        help=f"of {', '.join(SYSTEMS)}; the counts override the options below",
    )
    add("--previous-program", help="the `twinleaf` program of another build")
    add(
        "--workloads",
        nargs="+",
        choices=[*WORKLOADS, "calls"],
        default=[name for name in WORKLOADS if name != "tpcc"],
        help="`calls` selects all workloads of calls.lua",
    )
    add("--text", action="store_true", help="send sysbench's statements as text, not prepared")
    add("--tls", action="store_true", help="encrypt sysbench's connections")
    add("--tpcc-directory", help="a checkout of github.com/Percona-Lab/sysbench-tpcc")
    add("--warehouses", type=int, default=16, help="of tpcc")
    add("--repeats", type=int, default=3, help="runs of each workload on each system")
    add("--duration", type=int, default=10, help="seconds per run")
    add(
        "--connection-counts",
        type=int,
        nargs="+",
        default=[64, 256],
        help="the first round measures each; later rounds repeat each system's best",
    )
    add("--server-cores", type=int, default=8, help="the clients get the other cores")
    add("--aggregator-threads", type=int, default=6, help="of Twinleaf's aggregator")
    add("--leaf-threads", type=int, default=2, help="of each Twinleaf leaf")
    add("--memory-mebibytes", type=int, default=8192, help="a node's limit; a peer's buffer pool")
    add("--evict-files", action="store_true", help="from the operating system's cache, during runs")
    add("--scale", type=int, default=10, help="of the marketplace")
    add("--rows", type=int, default=10_000_000, help="of the dashboard and the bulk load")
    add("--port", type=int, default=7000, help="the first of 100 ports per system")
    add("--directory", default="/var/tmp", help="gets a temporary directory for the data")
    add("--verbose", action="store_true", help="log each run, and each probe of the open loop")
    options = parser.parse_args()
    options.systems = {
        name: counts or options.connection_counts for name, counts in options.systems
    }
    if not options.previous_program and any("previous" in name for name in options.systems):
        parser.error("the systems previous and previous_leaf_down need --previous-program")
    if "tpcc" in options.workloads and not options.tpcc_directory:
        parser.error("the workload tpcc needs --tpcc-directory")
    if "calls" in options.workloads:
        options.workloads.remove("calls")
        options.workloads += CALLS
    return options


def create_system(name: str, index: int, options: argparse.Namespace) -> System:
    directory = Path(options.directory) / name.replace("/", "-")
    directory.mkdir()
    port = options.port + 100 * index
    if name in PEERS:
        return PEERS[name](directory, port, options.memory_mebibytes)
    thread_counts = name.partition("/")[2] or f"{options.aggregator_threads}+{options.leaf_threads}"
    aggregator_threads, leaf_threads = map(int, thread_counts.split("+"))
    system = Twinleaf(directory, port, options.memory_mebibytes, aggregator_threads, leaf_threads)
    if name.startswith("previous"):
        system.cluster.program = options.previous_program
    return system


def format_result(workload: str, system: str, measurements: list[Measurement]) -> str:
    rates = [measurement.per_second for measurement in measurements]
    cpu = statistics.median(measurement.cpu_microseconds for measurement in measurements)
    spread = f" ({min(rates):.0f}-{max(rates):.0f})" if len(rates) > 1 else ""
    cpu_text = f"{cpu:.2f}" if cpu < 10 else f"{cpu:.0f}"
    text = f"{workload} {system} {statistics.median(rates):.0f}/s{spread} {cpu_text} us"
    for kind in measurements[0].median_milliseconds:
        values = (f"{run.median_milliseconds[kind]:.2f}" for run in measurements)
        text += f", {kind} p50 {'/'.join(values)} ms"
    return text


def measure_workload(
    workload: Workload, systems: dict[str, System], options: argparse.Namespace
) -> dict[tuple[str, int], list[Measurement]]:
    """Runs the systems alternately. Returns the runs of each system and connection count."""
    results: dict[tuple[str, int], list[Measurement]] = defaultdict(list)
    connection_counts = dict(options.systems)
    for _ in range(options.repeats):
        for name, system in systems.items():
            rates = []
            for connection_count in connection_counts[name]:
                wait_until_idle(list(systems.values()))
                options.connections = connection_count
                with evict_files(system.list_data_files if options.evict_files else list):
                    measurement = workload.measure(system, options)
                logging.info(format_result("run", f"{name}:{connection_count}", [measurement]))
                results[name, connection_count].append(measurement)
                rates.append((measurement.per_second, connection_count))
            connection_counts[name] = [max(rates)[1]]
    return results


def run_comparison(systems: dict[str, System], options: argparse.Namespace) -> None:
    workloads = {name: WORKLOADS[name] for name in options.workloads}
    owners = {workload.database: workload for workload in workloads.values()}.values()
    options.connections = LOAD_CONNECTION_COUNT
    for workload in owners:
        with ThreadPoolExecutor() as executor:
            list(executor.map(workload.prepare, systems.values(), repeat(options)))
    for name, system in systems.items():
        if "_leaf_down" in name and isinstance(system, Twinleaf):
            system.kill_leaf()
    for workload_name, workload in workloads.items():
        for (name, count), measurements in measure_workload(workload, systems, options).items():
            print(format_result(workload_name, f"{name}:{count}", measurements), flush=True)
    for workload in owners:
        with ThreadPoolExecutor() as executor:
            list(executor.map(workload.verify, systems.values(), repeat(options)))


def main() -> None:
    options = parse_options()
    logging.basicConfig(format="%(message)s", level="INFO" if options.verbose else "WARNING")
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        options.directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.directory))
        os.chmod(options.directory, 0o755)
        systems = {name: create_system(name, i, options) for i, name in enumerate(options.systems)}
        os.sched_setaffinity(0, cores[: options.server_cores])
        for system in systems.values():
            if options.tls:
                system.enable_tls()
            stack.callback(system.stop)
            system.start()
        os.sched_setaffinity(0, cores[options.server_cores :] or cores)
        run_comparison(systems, options)


if __name__ == "__main__":
    main()
