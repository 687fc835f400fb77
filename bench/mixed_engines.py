"""Checks that a pair with one leaf on each storage engine stays equal under load and crashes.

Each round runs the marketplace, kills and restarts one leaf meanwhile, and then compares the copies
with CHECK REPLICAS. Run `/usr/bin/python3 -m bench.mixed_engines` from the repository's root.
"""

from __future__ import annotations

import argparse
import os
import random
import time
from pathlib import Path

from tests.cluster.harness import Cluster, Marketplace, query, run_program

ENGINE_VARIABLE = "TWINLEAF_STORAGE_ENGINE"
ROCKSDB_LEAF, LSM_LEAF = "leaf-0", "leaf-1"
TIMEOUT_SECONDS = 86400


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("directory", type=Path, help="a new directory for the cluster, which is kept")
    add("--scale", type=int, default=12_000, help="400 gives about 1 GiB of files on each leaf")
    add("--memory-limit", default="4GiB", help="of each node")
    add("--rate", type=int, default=30_000, help="statements per second")
    add("--rounds", type=int, default=48)
    add("--duration", type=int, default=600, help="seconds of load in each round")
    add("--seed", type=int, default=1)
    add("--port", type=int, default=7000)
    return parser.parse_args()


def rebuild_lsm_leaf(cluster: Cluster) -> None:
    cluster.kill_node(LSM_LEAF)
    cluster.erase_node(LSM_LEAF)
    cluster.start_node(LSM_LEAF)
    cluster.wait_until_redundant(TIMEOUT_SECONDS)


def check_copies(cluster: Cluster) -> None:
    cluster.wait_until_redundant(TIMEOUT_SECONDS)
    for leaf, file_name in ((ROCKSDB_LEAF, "CURRENT"), (LSM_LEAF, "tables")):
        if not (cluster.directory / leaf / "shard-0/rows" / file_name).exists():
            raise SystemExit(f"{leaf} does not have the expected storage engine")
    with cluster.connect(read_timeout=TIMEOUT_SECONDS) as connection:
        rows = query(connection, "CHECK REPLICAS")
    if {row[1] for row in rows} != {"equal"}:
        raise SystemExit(f"the copies are not equal: {[row for row in rows if row[1] != 'equal']}")
    if crashes := cluster.find_crashes():
        raise SystemExit(f"a node has crashed: {crashes}")


def main() -> None:
    options = parse_options()
    generator = random.Random(options.seed)
    os.environ[ENGINE_VARIABLE] = "rocksdb"
    with Cluster(
        options.directory, options.port, leaves=2, memory_limit=options.memory_limit
    ) as cluster:
        os.environ[ENGINE_VARIABLE] = "lsm"
        rebuild_lsm_leaf(cluster)
        marketplace = Marketplace(cluster, options.scale)
        print(run_program(*marketplace.get_command("load"), timeout_seconds=TIMEOUT_SECONDS))
        for round_index in range(options.rounds):
            run = marketplace.start_run(f"--rate={options.rate}", f"--duration={TIMEOUT_SECONDS}")
            kill_delay = generator.uniform(0, options.duration)
            time.sleep(kill_delay)
            if round_index % 4 == 3:
                rebuild_lsm_leaf(cluster)
            else:
                leaf = ROCKSDB_LEAF if round_index % 4 == 1 else LSM_LEAF
                cluster.kill_node(leaf)
                cluster.start_node(leaf)
            time.sleep(options.duration - kill_delay)
            marketplace.finish_run(run, interrupt=True)
            check_copies(cluster)
            print(f"round {round_index + 1}: all copies are equal", flush=True)
        print(run_program(*marketplace.get_command("verify"), timeout_seconds=TIMEOUT_SECONDS))


if __name__ == "__main__":
    main()
