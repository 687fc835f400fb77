"""Measures how fast a leaf regains its copies: with a stale disk, and with an empty one.

Each rate is the payload that the leaf lacks, divided by the time from its launch until every
partition has two copies. Run `python3 -m bench.copy_rate --directory DIRECTORY` after `make build`.
"""

from __future__ import annotations

import argparse
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.cluster.harness import Cluster, query

LEAF = "leaf-1"
BATCH_BYTES = 2 << 20


def load_rows(cluster: Cluster, row_bytes: int, total_bytes: int) -> int:
    """Inserts copies of one batch of rows with hexadecimal payloads. Returns their bytes."""
    generator, row_count = random.Random(1), BATCH_BYTES // row_bytes
    rows = (f"({i}, '{generator.randbytes(row_bytes // 2).hex()}')" for i in range(row_count))
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE copied")
        for table in ("batch", "payloads"):
            query(connection, f"CREATE TABLE copied.{table} (id INT PRIMARY KEY, payload BLOB)")
        query(connection, f"INSERT INTO copied.batch VALUES {','.join(rows)}")

    def copy_batch(index: int) -> None:
        select = f"SELECT id + {index * row_count}, payload FROM copied.batch"
        with cluster.connect() as connection:
            query(connection, f"INSERT INTO copied.payloads {select}")

    batch_count = total_bytes // BATCH_BYTES
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(copy_batch, range(batch_count)))
    return batch_count * row_count * row_bytes


def measure_return(cluster: Cluster, disk_state: str, size_bytes: int) -> None:
    start = time.monotonic()
    cluster.start_node(LEAF)
    cluster.wait_until_redundant(600)
    seconds = time.monotonic() - start
    print(f"{disk_state}: {seconds:.2f} s, {size_bytes / seconds / 1e6:.0f} MB/s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m bench.copy_rate", description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="created, and then deleted")
    parser.add_argument("--port", type=int, default=26000)
    parser.add_argument("--threads", type=int, default=1, help="of each node")
    parser.add_argument("--row-bytes", type=int, default=200)
    parser.add_argument("--megabytes", type=int, default=1000)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    options = {"leaves": 2, "threads": arguments.threads, "memory_limit": "2GiB"}
    with Cluster(arguments.directory, arguments.port, 3, **options) as cluster:
        cluster.wait_until_redundant()
        cluster.kill_node(LEAF)
        time.sleep(1)
        size_bytes = load_rows(cluster, arguments.row_bytes, arguments.megabytes * 10**6)
        measure_return(cluster, "stale disk", size_bytes)
        cluster.kill_node(LEAF)
        cluster.erase_node(LEAF)
        time.sleep(1)
        measure_return(cluster, "empty disk", size_bytes)
    shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
