"""Measures inserts into one table in both values of AUTO_INCREMENT_MODE, alternately.

The clients are those of mysqlslap, in a closed loop and spread over the aggregators.
Run `make build` first, then `/usr/bin/python3 -m bench.auto_increment` from the repository's root.
"""

from __future__ import annotations

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from tests.cluster.harness import HOST, Cluster, query, run_program


class Load(NamedTuple):
    aggregator_count: int
    connections_per_aggregator: int
    rows_per_statement: int
    statements_per_aggregator: int


LOADS = (Load(1, 1, 1, 3000), Load(2, 128, 1, 100_000), Load(2, 32, 100, 10_000))


def measure_inserts(cluster: Cluster, mode: str, load: Load) -> str:
    with cluster.connect(database="ids") as connection:
        # The rows of a long statement share a partition, so that storing them costs least.
        keys = "PRIMARY KEY (id)"
        if load.rows_per_statement > 1:
            keys = "PRIMARY KEY (id, account), SHARD KEY (account)"
        query(
            connection,
            f"CREATE TABLE t (account INT, id BIGINT AUTO_INCREMENT, {keys})"
            f" AUTO_INCREMENT_MODE = {mode}",
        )
        rows = ", ".join(["(CONNECTION_ID() % 1024)"] * load.rows_per_statement)

        def run_clients(port: int) -> None:
            run_program(
                "mysqlslap",
                f"--host={HOST}",
                f"--port={port}",
                "--user=root",
                "--create-schema=ids",
                f"--concurrency={load.connections_per_aggregator}",
                f"--number-of-queries={load.statements_per_aggregator}",
                f"--query=INSERT INTO t (account) VALUES {rows}",
            )

        start_time = time.monotonic()
        with ThreadPoolExecutor(load.aggregator_count) as executor:
            list(executor.map(run_clients, cluster.mysql_ports[: load.aggregator_count]))
        seconds = time.monotonic() - start_time
        [(row_count, id_count, highest_id)] = query(
            connection, "SELECT COUNT(*), COUNT(DISTINCT id), MAX(id) FROM t"
        )
        if id_count != row_count:
            raise RuntimeError(f"{row_count} rows have {id_count} distinct ids")
        query(connection, "DROP TABLE t")
    return f"{row_count / seconds:9,.0f} ids/s, {1 - row_count / highest_id:.1%} of the ids unused"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--port", type=int, default=7000, help="the first of 1,000 ports")
    parser.add_argument("--directory", default="/var/tmp", help="gets a temporary directory")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        Cluster(
            Path(directory),
            options.port,
            aggregators=2,
            leaves=4,
            aggregator_threads=2,
            leaf_threads=1,
            memory_limit="1GiB",
        ) as cluster,
    ):
        with cluster.connect() as connection:
            query(connection, "CREATE DATABASE ids")
        for load in LOADS:
            print(load)
            for mode in ("ORDERED", "UNORDERED") * options.repetitions:
                print(f"  {mode:9} {measure_inserts(cluster, mode, load)}", flush=True)


if __name__ == "__main__":
    main()
