"""Times BACKUP and RESTORE on local clusters, and the latency of the marketplace meanwhile.

Usage: python3 -m bench.backup [--leaves 2,4,8] [--rows 2097152] [--rate 0] [--port 3306]
"""

import argparse
import tempfile
import time
from pathlib import Path

from bench.process_statistics import read_cpu_seconds
from tests.cluster.harness import BUILD_DIRECTORY, Cluster, Marketplace, query

ROWS_PER_INSERT = 1 << 14
# About 210 bytes, of which LZ4 removes a third.
PAYLOAD = "CONCAT(SHA2(id + {0}, 512), REPEAT('x', 72))"


def fill_table(cluster: Cluster, row_count: int) -> None:
    with cluster.connect() as connection:
        query(connection, "CREATE DATABASE original")
        query(connection, "USE original")
        query(connection, "CREATE TABLE t (id BIGINT PRIMARY KEY, a INT, payload VARCHAR(200))")
        query(connection, "INSERT INTO t VALUES (0, 0, '')")
        count = 1
        while count < row_count:
            step = min(count, ROWS_PER_INSERT)
            values = f"id + {count}, a + 1, {PAYLOAD.format(count)}"
            query(connection, f"INSERT INTO t SELECT {values} FROM t WHERE id < {step}")
            count += step


def get_cpu_seconds(cluster: Cluster, role: str) -> float:
    names = (path.stem for path in cluster.directory.glob(f"{role}-*.pid"))
    return sum(read_cpu_seconds(cluster.get_pid(name)) for name in names)


def time_statement(cluster: Cluster, statement: str) -> str:
    roles = ("aggregator", "leaf")
    with cluster.connect(read_timeout=None) as connection:
        initial_cpu = {role: get_cpu_seconds(cluster, role) for role in roles}
        start_time = time.monotonic()
        query(connection, statement)
        seconds = time.monotonic() - start_time
    cpu = [get_cpu_seconds(cluster, role) - initial_cpu[role] for role in roles]
    return f"{seconds:.2f} s (CPU: aggregators {cpu[0]:.2f} s, leaves {cpu[1]:.2f} s)"


def measure_latency(cluster: Cluster, rate: int) -> None:
    """Backs up the marketplace in a loop, with the large table moved into it."""
    marketplace = Marketplace(cluster)
    marketplace.load()
    with cluster.connect() as connection:
        query(connection, "RENAME TABLE original.t TO marketplace.t")
        marketplace.run(f"--rate={rate}", "--duration=4")  # The flushes of the load end meanwhile.
        for runs_backups in (False, True):
            run = marketplace.start_run(f"--rate={rate}", "--connections=64", "--duration=4")
            backup_count = 0
            while runs_backups and run.poll() is None:
                query(connection, f"BACKUP DATABASE marketplace TO 'loop-{backup_count}'")
                backup_count += 1
            report = marketplace.finish_run(run)
            latencies = ", ".join(
                f"{kind} {report[kind]['p99_ms']} ms" for kind in ("reads", "writes")
            )
            error_count = sum(report["errors"].values())
            print(f"  p99 with {backup_count} backups: {latencies}; {error_count} errors")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--leaves", default="2,4,8", help="one cluster for each count")
    parser.add_argument("--rows", type=int, default=1 << 21, help="a power of two")
    parser.add_argument("--rate", type=int, default=0, help="of the marketplace; 0 skips it")
    parser.add_argument("--port", type=int, default=3306)
    options = parser.parse_args()
    for leaf_count in map(int, options.leaves.split(",")):
        aggregator_count = max(leaf_count // 2, 1)
        with (
            tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as name,
            Cluster(
                Path(name), options.port, aggregator_count, leaves=leaf_count, threads=1
            ) as cluster,
        ):
            (cluster.directory / "backups").mkdir()
            for index in range(aggregator_count):
                (cluster.directory / f"aggregator-{index}/backups").symlink_to("../backups")
            fill_table(cluster, options.rows)
            print(f"{leaf_count} leaves, {aggregator_count} aggregators")
            print("  backup ", time_statement(cluster, "BACKUP DATABASE original TO 'full'"))
            print("  restore", time_statement(cluster, "RESTORE DATABASE copy FROM 'full'"))
            if options.rate:
                measure_latency(cluster, options.rate)


if __name__ == "__main__":
    main()
