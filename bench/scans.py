"""Measures the CPU time of scans for each row, and what reports cost short statements.

Run `make build` first, then `/usr/bin/python3 -m bench.scans PART` from the repository's root.
"""

import argparse
import contextlib
import os
import re
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.materialized_views import read_cluster_cpu_seconds
from tests.cluster.harness import BUILD_DIRECTORY, HOST, Cluster, Marketplace, query, run_program

REPORT_CONNECTION_COUNT = 8
SERVER_CORE_COUNT = 8
SCANS = {
    "count": "SELECT COUNT(*) FROM inventory",
    "stock by category": "SELECT c.name, COUNT(*), MIN(i.stock), AVG(i.price) FROM inventory i"
    " JOIN categories c ON c.category_id = i.category_id GROUP BY c.name ORDER BY c.name",
    "filter": "SELECT SUM(price * quantity) FROM order_lines"
    " WHERE price BETWEEN 20 AND 90 AND item_id % 4 = 1",
    "text group": "SELECT status, COUNT(*), SUM(IF(total > 100, total, 0)) FROM orders"
    " WHERE status <> 'cancelled' GROUP BY status",
    "date group": "SELECT DATE(created_at), MAX(total) FROM orders GROUP BY 1",
    "top 10": "SELECT * FROM payments ORDER BY amount DESC LIMIT 10",
    "join": "SELECT c.name, SUM(i.price * LENGTH(c.name)) FROM inventory i"
    " JOIN categories c USING (category_id) WHERE i.item_id > 5 GROUP BY 1",
    "like": "SELECT COUNT(*) FROM customers WHERE email LIKE '%777%'",
    "20,000 groups": "SELECT price, COUNT(*) FROM order_lines GROUP BY 1 ORDER BY 2, 1 LIMIT 3",
}
# The second report of each workload keeps the aggregator busy too.
MARKETPLACE_REPORTS = {
    "few groups": SCANS["stock by category"],
    "many groups": "SELECT item_id, SUM(price) FROM order_lines GROUP BY 1 ORDER BY 2 LIMIT 10",
}
TPCC_REPORTS = {
    "few groups": "SELECT ol_number, SUM(ol_quantity), AVG(ol_amount) FROM order_line1 GROUP BY 1",
    "many groups": "SELECT ol_i_id, SUM(ol_amount) FROM order_line1 GROUP BY 1 ORDER BY 2 LIMIT 10",
}


def measure_scans(cluster: Cluster) -> None:
    connection = cluster.connect(database="marketplace")
    results = []
    for name, sql in SCANS.items():
        table = sql.split(" FROM ")[1].split()[0]
        row_count = query(connection, f"SELECT COUNT(*) FROM {table}")[0][0]
        query(connection, sql)
        start_time, start_cpu_seconds = time.monotonic(), read_cluster_cpu_seconds(cluster)
        run_count = 0
        while time.monotonic() < start_time + 1:
            query(connection, sql)
            run_count += 1
        cpu_seconds = read_cluster_cpu_seconds(cluster) - start_cpu_seconds
        results.append(f"{name} {cpu_seconds * 1e9 / run_count / row_count:.0f}")
    print("ns of CPU per row:", ", ".join(results))


@contextlib.contextmanager
def run_reports(cluster: Cluster, database: str, sql: str) -> Iterator[list[float]]:
    """Repeats `sql` on several connections. Yields the list of its durations in seconds."""
    durations: list[float] = []
    is_stopped = False

    def repeat_report() -> None:
        with cluster.connect(database=database, read_timeout=600) as connection:
            while not is_stopped:
                start_time = time.monotonic()
                query(connection, sql)
                durations.append(time.monotonic() - start_time)

    with ThreadPoolExecutor(REPORT_CONNECTION_COUNT) as pool:
        futures = [pool.submit(repeat_report) for _ in range(REPORT_CONNECTION_COUNT)]
        try:
            yield durations
        finally:
            is_stopped = True
        for future in futures:
            future.result()


def measure_isolation(
    cluster: Cluster, database: str, reports: dict[str, str], run_workload: Callable[[], str]
) -> None:
    results = [f"alone {run_workload()}"]
    for name, sql in reports.items():
        with run_reports(cluster, database, sql) as durations:
            results.append(f"{name} {run_workload()} ({len(durations)} reports)")
    print(f"{database}:", "; ".join(results))


def measure_marketplace(cluster: Cluster, marketplace: Marketplace, *options: str) -> None:
    def run_workload() -> str:
        report = marketplace.run("--warmup=1", "--dashboard-rate=0", *options)
        return (
            f"{report['statements_per_second']:.0f}/s,"
            f" p99 {report['reads']['p99_ms']} and {report['writes']['p99_ms']} ms"
        )

    measure_isolation(cluster, "marketplace", MARKETPLACE_REPORTS, run_workload)


def measure_tpcc(cluster: Cluster, script_directory: Path, duration_seconds: int) -> None:
    def run_sysbench(*arguments: str) -> str:
        options = (
            f"--mysql-host={HOST} --mysql-port={cluster.mysql_ports[0]} --mysql-user=root"
            " --mysql-db=tpcc --scale=4 --use_fk=0 --percentile=99"
        )
        return run_program(
            "sysbench", "./tpcc.lua", *options.split(), *arguments, cwd=script_directory
        )

    def run_workload() -> str:
        output = run_sysbench("--threads=16", f"--time={duration_seconds}", "run")
        match = re.search(r"transactions:.*?\((\d+).*99th percentile: +(\S+)", output, re.S)
        assert match is not None, output
        return f"{match[1]}/s, p99 {match[2]} ms"

    query(cluster.connect(), "CREATE DATABASE tpcc")
    run_sysbench("--threads=4", "prepare")
    run_workload()  # Warms the caches.
    measure_isolation(cluster, "tpcc", TPCC_REPORTS, run_workload)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=["scans", "marketplace", "tpcc"])
    parser.add_argument("--base-port", type=int, default=23000)
    parser.add_argument("--scale", type=int, default=100, help="items, in ten thousands")
    parser.add_argument("--memory-limit", default="4gb")
    parser.add_argument("--duration", type=int, default=8, help="seconds of each workload")
    parser.add_argument("--tpcc-directory", type=Path, help="a checkout of sysbench-tpcc")
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:SERVER_CORE_COUNT])
    options = {"leaves": 2, "threads": 2, "memory_limit": arguments.memory_limit}
    with (
        tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory,
        Cluster(Path(directory), arguments.base_port, 1, **options) as cluster,
    ):
        os.sched_setaffinity(0, cores[SERVER_CORE_COUNT:] or cores)
        if arguments.part == "tpcc":
            measure_tpcc(cluster, arguments.tpcc_directory, arguments.duration)
            return
        marketplace = Marketplace(cluster, arguments.scale)
        marketplace.load()
        if arguments.part == "scans":
            measure_scans(cluster)
            return
        duration = f"--duration={arguments.duration}"
        marketplace.run(duration)  # Warms the caches.
        measure_marketplace(cluster, marketplace, duration, "--connections=256")
        measure_marketplace(cluster, marketplace, duration, "--connections=256", "--rate=30000")


if __name__ == "__main__":
    main()
