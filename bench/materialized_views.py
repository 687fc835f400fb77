"""Measures what materialized views save the marketplace's dashboards and cost its writes.

Run `make build` first, then `/usr/bin/python3 -m bench.materialized_views`
from the repository's root.
"""

import argparse
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymysql

from bench.process_statistics import read_cpu_seconds
from tests.cluster.harness import BUILD_DIRECTORY, Cluster, Marketplace, query, wait_until

VIEW = (
    "CREATE MATERIALIZED VIEW stock_by_category AS"
    " SELECT category_id, MIN(stock), AVG(price) FROM inventory GROUP BY category_id"
)
DASHBOARD = (
    "SELECT c.name, COUNT(*), MIN(i.stock), AVG(i.price) FROM inventory i"
    " JOIN categories c ON c.category_id = i.category_id GROUP BY c.name ORDER BY c.name"
)
# Only the single-row updates change this view.
HOT_ROW_VIEW = "CREATE MATERIALIZED VIEW promotions AS SELECT SUM(promotion_units) FROM inventory"
MERGE_SECONDS = 5
ITEMS_PER_INSERT = 10_000


def read_cluster_cpu_seconds(cluster: Cluster) -> float:
    pid_files = cluster.directory.glob("*.pid")
    return sum(read_cpu_seconds(cluster.get_pid(path.stem)) for path in pid_files)


def time_statement(connection: pymysql.Connection, sql: str) -> float:
    start = time.monotonic()
    query(connection, sql)
    return time.monotonic() - start


def measure_mix(cluster: Cluster, marketplace: Marketplace, *options: str) -> str:
    """Includes the merges that follow the last writes."""
    start = read_cluster_cpu_seconds(cluster)
    report = marketplace.run("--connections=256", "--duration=8", *options)
    time.sleep(MERGE_SECONDS)
    microseconds = (read_cluster_cpu_seconds(cluster) - start) * 1e6 / report["statement_count"]
    return (
        f"{report['statements_per_second']:.0f}/s, {microseconds:.1f} µs of CPU, write p99"
        f" {report['writes']['p99_ms']} ms, dashboard p99 {report['dashboards']['p99_ms']} ms"
    )


def add_items(cluster: Cluster, first_id: int) -> None:
    """Copies the first ITEMS_PER_INSERT items."""
    with cluster.connect(database="marketplace") as connection:
        query(connection, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED")
        query(
            connection,
            "INSERT INTO inventory SELECT item_id + %s, category_id, title, price, stock, 0"
            " FROM inventory WHERE item_id <= %s",
            (first_id - 1, ITEMS_PER_INSERT),
        )


def measure_growth(cluster: Cluster, item_count: int) -> None:
    """Times the dashboard for 1, 10 and 100 times `item_count` items."""
    connection = cluster.connect(database="marketplace")
    query(connection, VIEW)
    backlog = "SELECT UNMERGED_ENTRY_COUNT FROM information_schema.MATERIALIZED_VIEWS"
    for next_count in (item_count, 10 * item_count, 100 * item_count):
        with ThreadPoolExecutor(8) as pool:
            first_ids = range(item_count + 1, next_count, ITEMS_PER_INSERT)
            list(pool.map(lambda first_id: add_items(cluster, first_id), first_ids))
        item_count = next_count
        wait_until(lambda: query(connection, backlog) == [(0,)], "the log is merged", 600)
        time.sleep(MERGE_SECONDS)
        start = read_cluster_cpu_seconds(cluster)
        seconds = statistics.median(time_statement(connection, DASHBOARD) for _ in range(500))
        cpu_seconds = (read_cluster_cpu_seconds(cluster) - start) / 500
        scan = DASHBOARD.replace("inventory i", "inventory i USE INDEX ()")
        assert query(connection, DASHBOARD) == query(connection, scan)
        print(
            f"{item_count} items: {seconds * 1000:.1f} ms, {cpu_seconds * 1000:.1f} ms of CPU;"
            f" without the view {time_statement(connection, scan) * 1000:.0f} ms"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=23000)
    parser.add_argument("--scale", type=int, default=100, help="items, in ten thousands")
    parser.add_argument("--rate", type=int, default=30_000, help="statements per second")
    parser.add_argument("--growth", action="store_true", help="grow the table 100 times instead")
    arguments = parser.parse_args()
    rate = f"--rate={arguments.rate}"
    mixes = {
        "marketplace": [rate, "--dashboard-rate=0"],
        "with dashboards": [rate, "--dashboard-rate=3"],
        "checkouts of one item": [rate, "--dashboard-rate=0", "--mix=hot-item"],
        "single-row updates": [rate, "--dashboard-rate=0", "--mix=hot-row"],
    }
    with (
        tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory,
        Cluster(Path(directory), arguments.base_port, 1, leaves=2, threads=2) as cluster,
    ):
        marketplace = Marketplace(cluster, arguments.scale)
        marketplace.load()
        if arguments.growth:
            measure_growth(cluster, arguments.scale * 10_000)
            return
        measure_mix(cluster, marketplace, rate)  # Warms the caches.
        connection = cluster.connect(database="marketplace")
        for has_view in (False, True):
            if has_view:
                print(f"The view took {time_statement(connection, VIEW):.2f} s to build.")
                query(connection, HOT_ROW_VIEW)
            seconds = statistics.median(time_statement(connection, DASHBOARD) for _ in range(9))
            print(f"idle dashboard: {seconds * 1000:.1f} ms")
            for name, options in mixes.items():
                print(f"{name}: {measure_mix(cluster, marketplace, *options)}")
        marketplace.verify()


if __name__ == "__main__":
    main()
