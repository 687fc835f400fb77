"""Checks that a pair with one leaf on each storage engine stays equal under load and crashes.

Each round runs the marketplace and bulk updates, kills and restarts one leaf meanwhile, and then
compares the copies with CHECK REPLICAS. A second call with the same directory continues with the
next round. Run `/usr/bin/python3 -m bench.mixed_engines` from the repository's root.
"""

from __future__ import annotations

import argparse
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymysql

from tests.cluster.harness import Cluster, Marketplace, query, run_program

ENGINE_VARIABLE = "TWINLEAF_STORAGE_ENGINE"
ROCKSDB_LEAF, LSM_LEAF = "leaf-0", "leaf-1"
ENGINES = {ROCKSDB_LEAF: "rocksdb", LSM_LEAF: "lsm"}
# The leaf that a round kills, and whether it returns with an empty disk.
FAULTS = [(LSM_LEAF, False), (ROCKSDB_LEAF, False), (LSM_LEAF, False), (LSM_LEAF, True)]
CUSTOMERS_PER_SCALE = 10_000
CUSTOMERS_PER_UPDATE = 300
UPDATE_THREAD_COUNT = 4
TIMEOUT_SECONDS = 86400


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("directory", type=Path, help="the cluster's directory, which is kept")
    add("--scale", type=int, default=8000, help="400 gives about 1 GiB of files on each leaf")
    add("--memory-limit", default="4GiB", help="of each node")
    add("--threads", type=int, default=max(1, (os.cpu_count() or 1) // 4), help="of each node")
    add("--rate", type=int, default=60_000, help="statements per second")
    add("--rounds", type=int, default=48)
    add("--duration", type=int, default=600, help="seconds of load in each round")
    add("--seed", type=int, default=1)
    add("--port", type=int, default=7000)
    add("--skip-verify", action="store_true")
    return parser.parse_args()


def restart_leaf(cluster: Cluster, leaf: str, is_erased: bool) -> None:
    cluster.kill_node(leaf)
    if is_erased:
        cluster.erase_node(leaf)
    os.environ[ENGINE_VARIABLE] = ENGINES[leaf]
    cluster.start_node(leaf)
    cluster.wait_until_redundant(TIMEOUT_SECONDS)


def update_old_orders(cluster: Cluster, scale: int, seed: int, stop: threading.Event) -> int:
    """Replaces rows and deletes index entries of the deepest level. Returns the row count."""
    generator = random.Random(seed)
    row_count = 0
    while not stop.is_set():
        try:
            with cluster.connect(database="marketplace") as connection:
                while not stop.is_set():
                    first_id = generator.randrange(scale * CUSTOMERS_PER_SCALE)
                    row_count += connection.cursor().execute(
                        "UPDATE orders SET created_at = created_at + INTERVAL 1 SECOND "
                        "WHERE customer_id BETWEEN %s AND %s AND YEAR(created_at) = 2020",
                        (first_id, first_id + CUSTOMERS_PER_UPDATE),
                    )
        except pymysql.OperationalError:  # A leaf is down, or the update lost a deadlock.
            time.sleep(0.1)
    return row_count


def check_copies(cluster: Cluster) -> None:
    cluster.wait_until_redundant(TIMEOUT_SECONDS)
    sizes = []
    for leaf, file_name in ((ROCKSDB_LEAF, "CURRENT"), (LSM_LEAF, "tables")):
        if not (cluster.directory / leaf / "shard-0/rows" / file_name).exists():
            raise SystemExit(f"{leaf} does not have the expected storage engine")
        sizes.append(f"{cluster.get_stored_size(leaf) / 1e9:.1f} GB in {ENGINES[leaf]}")
    start_time = time.monotonic()
    with cluster.connect(read_timeout=TIMEOUT_SECONDS) as connection:
        rows = query(connection, "CHECK REPLICAS")
    if {row[1] for row in rows} != {"equal"}:
        raise SystemExit(f"the copies are not equal: {[row for row in rows if row[1] != 'equal']}")
    if crashes := cluster.find_crashes():
        raise SystemExit(f"a node has crashed: {crashes}")
    seconds = time.monotonic() - start_time
    print(f"{len(rows)} partitions are equal ({', '.join(sizes)}; {seconds:.0f} s)", flush=True)


def run_round(cluster: Cluster, options: argparse.Namespace, round_index: int) -> None:
    generator = random.Random(f"{options.seed}/{round_index}")
    leaf, is_erased = FAULTS[round_index % len(FAULTS)]
    marketplace = Marketplace(cluster, options.scale)
    run = marketplace.start_run(
        f"--rate={options.rate}",
        f"--duration={TIMEOUT_SECONDS}",
        f"--seed={generator.randrange(2**31)}",
        f"--dashboard-rate={min(1, 400 / options.scale)}",  # A dashboard scans all items.
    )
    stop = threading.Event()
    with ThreadPoolExecutor(UPDATE_THREAD_COUNT) as pool:
        updaters = [
            pool.submit(update_old_orders, cluster, options.scale, generator.randrange(2**31), stop)
            for _ in range(UPDATE_THREAD_COUNT)
        ]
        try:
            end_time = time.monotonic() + options.duration
            time.sleep(generator.uniform(0, options.duration / (4 if is_erased else 1)))
            kill_time = time.monotonic()
            restart_leaf(cluster, leaf, is_erased)
            recovery_seconds = time.monotonic() - kill_time
            time.sleep(max(0, end_time - time.monotonic()))
        finally:
            stop.set()
            report = marketplace.finish_run(run, interrupt=True)
    print(
        f"round {round_index + 1}: {report['statements_per_second']:.0f} statements/s, "
        f"{sum(updater.result() for updater in updaters)} rows in bulk updates; the "
        f"{ENGINES[leaf]} leaf was {'rebuilt' if is_erased else 'restarted'} "
        f"in {recovery_seconds:.0f} s",
        flush=True,
    )


def main() -> None:
    options = parse_options()
    round_count_path = options.directory / "finished-round-count"
    os.environ[ENGINE_VARIABLE] = ENGINES[ROCKSDB_LEAF]
    layout = {"leaves": 2, "threads": options.threads, "memory_limit": options.memory_limit}
    with Cluster(options.directory, options.port, aggregators=1, **layout) as cluster:

        def run_action(action: str) -> None:
            connections = f"--connections={6 * options.threads}"
            command = Marketplace(cluster, options.scale).get_command(action, connections)
            print(run_program(*command, timeout_seconds=TIMEOUT_SECONDS).strip(), flush=True)

        if not round_count_path.exists():
            restart_leaf(cluster, LSM_LEAF, is_erased=True)
            run_action("load")
            round_count_path.write_text("0")
        first_index = int(round_count_path.read_text())
        for round_index in range(first_index, first_index + options.rounds):
            run_round(cluster, options, round_index)
            check_copies(cluster)
            round_count_path.write_text(str(round_index + 1))
        if not options.skip_verify:
            run_action("verify")


if __name__ == "__main__":
    main()
