"""Measures the survivor of a pair under more load than it can serve.

Each leaf is confined to one core, so that it is the bottleneck, and the clients retry at once. One
pair gets 80% of its capacity or 160% of one leaf's, whichever is more. Several pairs get 80% of
their capacity, so that the healthy ones are not overloaded. A leaf without a replica can nearly
serve that, so the survivor then shares its core with a busy process.
Run `make build` first, then `/usr/bin/python3 -m bench.cascade` from the repository's root.
"""

from __future__ import annotations

import argparse
import contextlib
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, Cluster, Marketplace, query

SCALE = 10
SURVIVOR = "leaf-0"
PROBE_SQL = "SELECT name FROM customers WHERE customer_id = %s"
CLOSED_LOOP_CONNECTIONS = 1024
PROBED_CUSTOMER_COUNT = 1000
OVERLOAD_SECONDS = 10
# The failover and the first adjustments of the request limit.
SETTLING_SECONDS = 3


def confine_process(pid: int, cores: set[int]) -> None:
    for thread_id in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread_id), cores)


def read_resident_mebibytes(pid: int) -> int:
    match = re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    assert match
    return int(match[1]) // 1024


def measure_capacity(marketplace: Marketplace) -> float:
    report = marketplace.run(
        f"--connections={CLOSED_LOOP_CONNECTIONS}",
        "--duration=5",
        "--warmup=1",
        "--checkout-zipf=0",
    )
    return float(report["statements_per_second"])


def confine_nodes(cluster: Cluster) -> dict[str, int]:
    """Returns the core of each leaf. This process and the aggregators share the other cores."""
    nodes = cluster.get_status()["nodes"]
    leaves = [node["name"] for node in nodes if node["role"] == "leaf"]
    leaf_cores = dict(zip(leaves, sorted(os.sched_getaffinity(0)), strict=False))
    other_cores = os.sched_getaffinity(0) - set(leaf_cores.values())
    os.sched_setaffinity(0, other_cores)
    for node in nodes:
        name = node["name"]
        confine_process(node["pid"], {leaf_cores[name]} if name in leaf_cores else other_cores)
    return leaf_cores


@contextlib.contextmanager
def occupy_core(core: int) -> Iterator[None]:
    # The scheduler may divide a core by session, and each node has its own.
    command = [sys.executable, "-c", "while True: pass"]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            confine_process(process.pid, {core})
            yield
        finally:
            process.kill()


@contextlib.contextmanager
def run_without_partner(cluster: Cluster, leaf_cores: dict[str, int]) -> Iterator[None]:
    """Kills the partner of SURVIVOR, and starts it again after the body."""
    partner = cluster.get_node(SURVIVOR)["partner"]
    cluster.kill_node(partner)
    with occupy_core(leaf_cores[SURVIVOR]) if len(leaf_cores) > 2 else contextlib.nullcontext():
        time.sleep(SETTLING_SECONDS)
        yield
    cluster.start_node(partner)
    confine_process(cluster.get_pid(partner), {leaf_cores[partner]})


def group_customers(cluster: Cluster) -> dict[str, list[int]]:
    """Returns customer ids on the pair of SURVIVOR, and on the other pairs if there are any."""
    groups: dict[str, list[int]] = {}
    with cluster.connect(database="marketplace") as connection:
        partitions = {row[0] for row in query(connection, "SHOW PARTITIONS") if SURVIVOR in row}
        for customer_id in range(1, PROBED_CUSTOMER_COUNT + 1):
            plan = str(query(connection, f"EXPLAIN {PROBE_SQL}", customer_id))
            is_affected = int(re.findall(r"partitions=(\d+)", plan)[0]) in partitions
            groups.setdefault("survivor" if is_affected else "other pairs", []).append(customer_id)
    return groups


def probe_latency(cluster: Cluster, customer_ids: list[int]) -> str:
    """Reads for OVERLOAD_SECONDS, and describes the latencies and refusals."""
    latencies, refused_count = [], 0
    deadline = time.monotonic() + OVERLOAD_SECONDS
    with cluster.connect(database="marketplace") as connection:
        while (start := time.monotonic()) < deadline:
            try:
                query(connection, PROBE_SQL, random.choice(customer_ids))
                latencies.append(1000 * (time.monotonic() - start))
            except pymysql.OperationalError as error:
                if error.args[0] != RETRYABLE_ERROR:
                    raise
                refused_count += 1
    percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
    return (
        f"{len(latencies)} admitted with p50 {percentiles[49]:.1f} ms"
        f" and p99 {percentiles[98]:.1f} ms, {refused_count} refused"
    )


def run_cascade(cluster: Cluster, connections: int) -> None:
    leaf_cores = confine_nodes(cluster)
    marketplace = Marketplace(cluster, SCALE)
    marketplace.load()
    groups = group_customers(cluster)
    healthy_capacity = measure_capacity(marketplace)
    with run_without_partner(cluster, leaf_cores):
        degraded_capacity = measure_capacity(marketplace)
    cluster.wait_until_redundant()
    time.sleep(SETTLING_SECONDS)
    print(f"statements/s: {healthy_capacity:.0f} healthy, {degraded_capacity:.0f} with a leaf down")
    rate = 0.8 * healthy_capacity
    if len(leaf_cores) == 2:
        rate = max(rate, 1.6 * degraded_capacity)

    load = marketplace.start_run(
        f"--connections={connections}",
        f"--rate={rate}",
        "--duration=600",
        "--retries=1000000",
        "--checkout-zipf=0",
    )
    time.sleep(2)
    survivor_pid = cluster.get_pid(SURVIVOR)
    initial_memory = read_resident_mebibytes(survivor_pid)
    with run_without_partner(cluster, leaf_cores), ThreadPoolExecutor() as pool:
        probe_results = list(pool.map(partial(probe_latency, cluster), groups.values()))
        final_memory = read_resident_mebibytes(survivor_pid)
        restart_time = time.monotonic()
    cluster.wait_until_redundant()
    restore_seconds = time.monotonic() - restart_time
    report = marketplace.finish_run(load, interrupt=True)
    first_second = 2 + SETTLING_SECONDS
    overload = report["timeline"][first_second : first_second + OVERLOAD_SECONDS]
    throughput = statistics.mean(second["statement_count"] for second in overload)
    dashboard_count = sum(second["dashboards"]["count"] for second in overload)
    marketplace.verify()
    with cluster.connect() as connection:
        failures = query(
            connection,
            "SELECT node, detail FROM information_schema.cluster_events"
            " WHERE kind IN ('leaf_failed', 'leaf_degraded')",
        )

    print(f"under overload: {throughput:.0f} statements/s, {dashboard_count} dashboards")
    print(f"share of the capacity with a leaf down: {throughput / degraded_capacity:.2f}")
    for group, result in zip(groups, probe_results, strict=True):
        print(f"reads of the {group}: {result}")
    print(f"survivor's memory: {initial_memory} MiB before, {final_memory} MiB after")
    print(f"second copy restored under load in {restore_seconds:.1f} s")
    print(f"failures declared for 2 kills: {failures}; errors: {report['errors']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pairs", type=int, default=1)
    parser.add_argument("--connections", type=int, default=10000)
    parser.add_argument("--port", type=int, default=7000, help="the first of 1,000 ports")
    parser.add_argument("--directory", default="/var/tmp", help="gets a temporary directory")
    options = parser.parse_args()
    if not 0 < 2 * options.pairs < len(os.sched_getaffinity(0)):
        parser.error("--pairs must be positive, and leave a core for the aggregators")
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        Cluster(
            Path(directory),
            options.port,
            aggregators=2,
            leaves=2 * options.pairs,
            aggregator_threads=4,
            leaf_threads=1,
            memory_limit="1GiB",
        ) as cluster,
    ):
        run_cascade(cluster, options.connections)


if __name__ == "__main__":
    main()
