"""Times the schema changes of a large table while clients update it, and checks their results.

Usage: python3 -m bench.large_index [--rows 12000000] [--leaves 2] [--threads 4]
It starts its own local cluster.
"""

import argparse
import os
import random
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.cluster.harness import Cluster, query

WRITER_COUNT = 4
STATEMENTS = (
    "DO SLEEP(3)",
    "CREATE GLOBAL INDEX by_a ON t (a)",
    "CREATE INDEX by_b ON t (b)",
    "ALTER TABLE t MODIFY c DECIMAL(12)",
    "ALTER TABLE t ADD SHARD KEY (b)",
)


def load_rows(cluster: Cluster, path: Path, row_count: int) -> None:
    with path.open("w") as file:
        for key in range(row_count):
            value = random.getrandbits(31)
            file.write(f"{key}\t{value}\t{value % 100003}\t{key}\t{random.getrandbits(160):x}\n")
    with cluster.connect(local_infile=True, read_timeout=None) as connection:
        query(connection, "CREATE DATABASE d")
        query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY, a INT, b INT, c INT, e CHAR(40))")
        query(connection, "LOAD DATA LOCAL INFILE %s INTO TABLE d.t", (str(path),))
    path.unlink()


def pin_leaves(cluster: Cluster, leaf_count: int, cores_per_leaf: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    for index in range(leaf_count):
        own_cores = cores[index * cores_per_leaf : (index + 1) * cores_per_leaf]
        for thread in Path(f"/proc/{cluster.get_pid(f'leaf-{index}')}/task").iterdir():
            os.sched_setaffinity(int(thread.name), own_cores)


def time_statements(cluster: Cluster, row_count: int, statement_count: int) -> None:
    latencies: list[float] = []
    written_values: list[int] = []
    is_finished = threading.Event()

    def update_rows(_: int) -> None:
        with cluster.connect(database="d") as writer:
            while not is_finished.wait(0.001):
                arguments = (random.getrandbits(31), int(row_count * random.random() ** 3))
                start_time = time.monotonic()
                query(writer, "UPDATE t SET a = %s WHERE id = %s", arguments)
                written_values.append(arguments[0])
                latencies.append(time.monotonic() - start_time)

    with (
        cluster.connect(database="d", read_timeout=None) as connection,
        ThreadPoolExecutor(WRITER_COUNT) as executor,
    ):
        writes = executor.map(update_rows, range(WRITER_COUNT))
        try:
            for statement in STATEMENTS[:statement_count]:
                latencies.clear()
                start_time = time.monotonic()
                query(connection, statement)
                seconds = time.monotonic() - start_time
                times = sorted(1000 * latency for latency in latencies)
                print(
                    f"{statement:36} {seconds:6.1f} s; {len(times) / seconds:5.0f} writes/s,"
                    f" p99 {times[len(times) * 99 // 100]:.1f} ms, maximum {times[-1]:.0f} ms",
                    flush=True,
                )
        finally:
            is_finished.set()
        list(writes)  # Raises the error of a failed write.
        # A global index serves only equalities. Many of the written values have been replaced.
        sample = [row[0] for row in query(connection, "SELECT a FROM t WHERE id % 1000 = 0")]
        values = sample + written_values[:10000]
        lookup = "SELECT a, id FROM t FORCE INDEX ({}) WHERE a IN %s"
        assert "by_a" in str(query(connection, "EXPLAIN " + lookup.format("by_a"), ([0],)))
        entries = {
            entry
            for value in values
            for entry in query(connection, lookup.format("by_a"), ([value],))
        }
        assert entries == set(query(connection, lookup.format("PRIMARY"), (values,)))
        assert query(connection, "SELECT COUNT(*) FROM t") == [(row_count,)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=13306)
    parser.add_argument("--rows", type=int, default=12_000_000)
    parser.add_argument("--leaves", type=int, default=2)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--cores-per-leaf", type=int, help="gives each leaf cores of its own")
    parser.add_argument("--statements", type=int, default=2, help="how many to run, from 2 to 5")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        Cluster(
            Path(directory) / "cluster",
            options.base_port,
            aggregators=1,
            leaves=options.leaves,
            threads=options.threads,
            partitions=32,
            memory_limit="4GiB",
        ) as cluster,
    ):
        load_rows(cluster, Path(directory) / "rows.tsv", options.rows)
        if options.cores_per_leaf:
            pin_leaves(cluster, options.leaves, options.cores_per_leaf)
        time_statements(cluster, options.rows, options.statements)


if __name__ == "__main__":
    main()
