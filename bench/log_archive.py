"""Measures the cost, the lag and the restores of the log archive under the marketplace load.

Usage: python3 -m bench.log_archive [--scale 4] [--rate 10000] [--duration 10] [--port 3306]
"""

import argparse
import os
import tempfile
import time
from datetime import datetime
from pathlib import Path

from bench.backup import get_cpu_seconds, time_statement
from tests.cluster.harness import BUILD_DIRECTORY, Cluster, Marketplace, query, wait_until
from tests.cluster.s3_server import BUCKET, S3Server

PARTITION_COUNT = 16
ROUND_COUNT = 3


def measure_load(cluster: Cluster, marketplace: Marketplace, rate: int, duration: int) -> str:
    """The lag is the age of the last moment to which the whole cluster can be restored."""
    roles = ("aggregator", "leaf")
    initial_cpu = {role: get_cpu_seconds(cluster, role) for role in roles}
    load = (f"--rate={rate}", "--connections=64") if rate else ("--connections=512",)
    run = marketplace.start_run(*load, f"--duration={duration}")
    max_lag = 0.0
    with cluster.connect() as connection:
        while run.poll() is None:
            for _, _, end in query(connection, "SHOW LOG ARCHIVE"):
                now = query(connection, "SELECT NOW(6)")[0][0]
                max_lag = max(max_lag, (now - datetime.fromisoformat(end)).total_seconds())
            time.sleep(0.23)
    report = marketplace.finish_run(run)
    cpu = [get_cpu_seconds(cluster, role) - initial_cpu[role] for role in roles]
    return (
        f"{report['statements_per_second']:.0f} statements/s; "
        f"CPU: aggregators {cpu[0]:.2f} s, leaves {cpu[1]:.2f} s; "
        f"write p99 {report['writes']['p99_ms']} ms; highest lag {max_lag:.2f} s"
    )


def start_archive(cluster: Cluster, server: S3Server, name: str) -> None:
    time_statement(cluster, f"SET GLOBAL log_archive = 's3://{BUCKET}/{name}'")
    time_statement(cluster, f"BACKUP DATABASE marketplace TO 's3://{BUCKET}/{name}-base'")
    wait_until(lambda: server.count_objects(f"{name}/copy-*") == PARTITION_COUNT, "base copies")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=int, default=4, help="of the marketplace")
    parser.add_argument(
        "--rate", type=int, default=10000, help="statements a second, or 0 to saturate"
    )
    parser.add_argument("--duration", type=int, default=10, help="of each run, in seconds")
    parser.add_argument("--port", type=int, default=3306)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=BUILD_DIRECTORY) as directory,
        S3Server(Path(directory, "s3"), options.port + 99) as server,
    ):
        os.environ.update(server.node_environment)
        layout = {"threads": 1, "partitions": PARTITION_COUNT, "memory_limit": "1GiB"}
        with Cluster(Path(directory, "cluster"), options.port, 3, **layout) as cluster:
            marketplace = Marketplace(cluster, options.scale)
            marketplace.load()
            load = (cluster, marketplace, options.rate, options.duration)
            print("warm-up:", measure_load(*load))
            for index in range(ROUND_COUNT):
                time_statement(cluster, "SET GLOBAL log_archive = ''")
                print("off:", measure_load(*load))
                start_archive(cluster, server, str(index))
                print("on: ", measure_load(*load))
            source = f"FROM 's3://{BUCKET}/{ROUND_COUNT - 1}-base'"
            for statement in (f"DATABASE a {source}", f"DATABASE b {source} UNTIL LATEST"):
                print("RESTORE", statement, time_statement(cluster, f"RESTORE {statement}"))
            time.sleep(2)
            cluster.kill_node("leaf-0")
            cluster.kill_node("leaf-1")
            time.sleep(3)
            print("pair:", time_statement(cluster, "REMOVE LEAF 'leaf-0', 'leaf-1' FORCE"))
            marketplace.verify()


if __name__ == "__main__":
    main()
