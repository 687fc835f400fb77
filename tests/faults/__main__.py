"""Injects faults into a cluster of real processes, and checks what its MySQL clients saw.

Run `make build` first, then `/usr/bin/python3 -m tests.faults` from the repository's root. The
faults of links and disks need root, for namespaces of their own.
"""

from __future__ import annotations

import argparse
import dataclasses
import fcntl
import json
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections import defaultdict, deque
from pathlib import Path

from tests.cluster.harness import BUILD_DIRECTORY, Marketplace
from tests.faults.experiment import Experiment, Result, map_keys_to_partitions, read_final_state
from tests.faults.fault_cluster import FaultCluster
from tests.faults.force_scenarios import FORCE_SCENARIOS
from tests.faults.history import FinalState, Violation
from tests.faults.network import Network
from tests.faults.peak_scenarios import PEAK_SCENARIOS
from tests.faults.scenarios import ROOT_SCENARIOS, SCENARIOS, STATEMENT_SCENARIOS

DEFAULT_SCENARIOS = SCENARIOS | ROOT_SCENARIOS | STATEMENT_SCENARIOS
ALL_SCENARIOS = DEFAULT_SCENARIOS | FORCE_SCENARIOS | PEAK_SCENARIOS
KEYS_PER_PARTITION = 4
MINIMUM_KEY_COUNT = 512


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.faults", description=__doc__)
    parser.add_argument(
        "scenarios",
        nargs="*",
        help=f"default: all of {', '.join(DEFAULT_SCENARIOS)}."
        f" These lose writes, and so imply --rate=0: {', '.join(FORCE_SCENARIOS)}."
        " These saturate the leaves with a load of their own, and need about two cores for each"
        f" leaf: {', '.join(PEAK_SCENARIOS)}",
    )
    parser.add_argument("--aggregators", type=int, default=40)
    parser.add_argument("--leaves", type=int, default=200)
    parser.add_argument("--threads", type=int, default=1, help="of each node")
    parser.add_argument("--memory-limit", default="128MiB", help="of each node")
    parser.add_argument("--base-port", type=int, default=25000)
    parser.add_argument("--client-processes", type=int, default=8)
    parser.add_argument("--rate", type=int, default=5000, help="of twinleaf-bench; 0 for none")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--json", type=Path, help="also write the results to this file")
    parser.add_argument("--keep", action="store_true", help="keep all histories and logs")
    arguments = parser.parse_args()
    arguments.scenarios = arguments.scenarios or list(DEFAULT_SCENARIOS)
    if (FORCE_SCENARIOS | PEAK_SCENARIOS).keys() & arguments.scenarios:
        arguments.rate = 0
    if unknown := set(arguments.scenarios) - set(ALL_SCENARIOS):
        parser.error(f"unknown scenarios: {', '.join(sorted(unknown))}")
    if os.geteuid() != 0 and (names := set(arguments.scenarios) & set(ROOT_SCENARIOS)):
        parser.error(f"these scenarios need root: {', '.join(sorted(names))}")
    return arguments


def print_result(result: Result) -> None:
    figures = " ".join(f"{name}={value:.4g}" for name, value in result.figures.items())
    print(
        f"{'FAIL' if result.violations else 'ok  '} {result.scenario:<30}"
        f" operations={result.operation_count} {figures} errors={result.error_counts}"
    )
    details = defaultdict(list)
    for violation in result.violations:
        details[violation.check].append(violation.detail)
    for check, examples in details.items():
        print(f"     {len(examples)} x {check}, first: {examples[0][-1500:]}")
    sys.stdout.flush()


def run_scenarios(
    cluster: FaultCluster,
    arguments: argparse.Namespace,
    pending: deque[tuple[int, str]],
    final_states: dict[str, FinalState],
) -> list[Result]:
    """Stops at a scenario that raises an error, since the cluster's state is unknown after it."""
    partition_count = cluster.get_status()["partition_count"]
    key_count = max(MINIMUM_KEY_COUNT, KEYS_PER_PARTITION * partition_count)
    key_partitions = map_keys_to_partitions(cluster, key_count)
    results = []
    while pending:
        index, name = pending.popleft()
        database, seed = f"scenario_{index}", arguments.seed * 1000 + index
        run = Experiment(name, database, cluster, key_partitions, seed, arguments.client_processes)
        results.append(run.result)
        try:
            ALL_SCENARIOS[name](run)
            final_states[database] = run.final_state
        except Exception:
            run.report("scenario aborted", traceback.format_exc(limit=3))
        print_result(run.result)
        if run.result.violations or arguments.keep:
            run.save_evidence(cluster.directory / f"{index}-{name}.jsonl.gz")
        if database not in final_states:
            break
    return results


def run_cluster(
    cluster: FaultCluster, arguments: argparse.Namespace, pending: deque[tuple[int, str]]
) -> list[Result]:
    marketplace, final_states = Marketplace(cluster), dict[str, FinalState]()
    if arguments.rate:
        marketplace.load()
        load = marketplace.start_run(f"--rate={arguments.rate}", "--duration=86400")
        # Its progress lines are read only at the end.
        assert load.stderr
        fcntl.fcntl(load.stderr, fcntl.F_SETPIPE_SZ, 1 << 20)
    last = Result("end of run")
    try:
        results = run_scenarios(cluster, arguments, pending, final_states)
    finally:
        try:
            if arguments.rate:
                report = marketplace.finish_run(load, interrupt=True)
                last.figures["background_statements_per_s"] = report["statements_per_second"]
        except RuntimeError as error:
            last.violations.append(Violation("background load", str(error)))
    if len(final_states) == len(results):
        for database, state in final_states.items():
            if read_final_state(cluster, database) != state:
                last.violations.append(Violation("data changed by later faults", database))
        try:
            if arguments.rate:
                marketplace.verify()
        except RuntimeError as error:
            last.violations.append(Violation("background load", str(error)))
    last.violations += [Violation("crash", excerpt) for excerpt in cluster.find_crashes()]
    print_result(last)
    return [*results, last]


def main() -> int:
    arguments = parse_arguments()
    # The nodes are not children of this process, so it has to stop them itself.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    start = time.monotonic()
    network = Network() if set(arguments.scenarios) & set(ROOT_SCENARIOS) else None
    pending, results = deque(enumerate(arguments.scenarios)), []
    while pending:
        # Below the build directory, because the log needs a file system with direct I/O.
        directory = Path(tempfile.mkdtemp(prefix="faults-", dir=BUILD_DIRECTORY))
        layout = {
            name: getattr(arguments, name)
            for name in ("aggregators", "leaves", "threads", "memory_limit")
        }
        cluster = FaultCluster(directory, arguments.base_port, network, **layout)
        with cluster:
            cluster_results = run_cluster(cluster, arguments, pending)
        results += cluster_results
        if arguments.keep or any(result.violations for result in cluster_results):
            print(f"The histories and the nodes' data and logs are in {directory}")
        else:
            shutil.rmtree(directory)
    if arguments.json:
        arguments.json.write_text(json.dumps([dataclasses.asdict(result) for result in results]))
    operation_count = sum(result.operation_count for result in results)
    print(f"{operation_count} operations checked in {time.monotonic() - start:.0f} s")
    return int(any(result.violations for result in results))


if __name__ == "__main__":
    sys.exit(main())
