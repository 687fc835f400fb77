"""Compares the marketplace, with its reads in transactions, at two isolation levels.

It starts a local cluster, and alternates closed-loop runs at READ COMMITTED and REPEATABLE READ.
"""

import argparse
import tempfile
import time
from pathlib import Path

from tests.cluster.harness import Cluster, Marketplace, query

# The cluster clock stops after 10 s without snapshots.
CLOCK_STOP_SECONDS = 11


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=26000)
    parser.add_argument("--aggregators", type=int, default=4)
    parser.add_argument("--leaves", type=int, default=200)
    parser.add_argument("--partitions", type=int, default=400)
    parser.add_argument("--connections", type=int, default=256)
    parser.add_argument("--seconds", type=int, default=10, help="of each run")
    parser.add_argument("--round-count", type=int, default=3)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=".") as directory,
        Cluster(
            Path(directory).resolve() / "cluster",
            arguments.base_port,
            arguments.aggregators,
            leaves=arguments.leaves,
            partitions=arguments.partitions,
            threads=1,
        ) as cluster,
    ):
        marketplace = Marketplace(cluster)
        marketplace.load()
        for level in ["READ-COMMITTED", "REPEATABLE-READ"] * arguments.round_count:
            for index in range(arguments.aggregators):
                with cluster.connect(index) as connection:
                    query(connection, f"SET GLOBAL transaction_isolation = '{level}'")
            report = marketplace.run(
                "--reads-in-transactions",
                f"--connections={arguments.connections}",
                f"--duration={arguments.seconds}",
            )
            print(
                f"{level:15} {report['statements_per_second']:8.0f} statements/s, "
                f"p99 {report['reads']['p99_ms']} ms for reads and "
                f"{report['writes']['p99_ms']} ms for writes, "
                f"{sum(report['errors'].values())} errors",
                flush=True,
            )
            if level == "REPEATABLE-READ":
                time.sleep(CLOCK_STOP_SECONDS)
        marketplace.verify()
        for path in cluster.directory.glob("aggregator*.log"):
            for line in path.read_text().splitlines():
                if "cluster clock stops" in line:
                    print(line)


if __name__ == "__main__":
    main()
