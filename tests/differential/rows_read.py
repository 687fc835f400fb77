"""Counts the generated queries that read over ten times the rows that MySQL reads.

    python3 -m tests.differential.rows_read --mysql-port 3307 --twinleaf-port 3306 --seeds 10

Both servers have the same indexes. One row for each partition that a call reaches is not counted.
"""

import argparse
import random
import re
from collections.abc import Iterator
from dataclasses import dataclass

import pymysql

from tests.differential.outcome import connect, execute
from tests.differential.runner import EXTENSION_PATTERN
from tests.differential.workloads import WORKLOADS

MAX_RATIO = 10
SHARDING_PATTERN = re.compile(r", SHARD KEY \(.*?\)|REFERENCE")


@dataclass(frozen=True)
class Measurement:
    sql: str
    mysql_row_count: int
    row_count: int
    partition_access_count: int

    def is_over_limit(self) -> bool:
        return self.row_count - self.partition_access_count > MAX_RATIO * self.mysql_row_count


def count_handler_reads(mysql: pymysql.Connection) -> int:
    rows = execute(mysql, "SHOW SESSION STATUS LIKE 'Handler_read%'").rows
    return sum(int(row[1] or 0) for row in rows)


def measure_query(sql: str, mysql: pymysql.Connection, server: pymysql.Connection) -> Measurement:
    earlier_count = count_handler_reads(mysql)
    execute(mysql, sql)
    mysql_row_count = count_handler_reads(mysql) - earlier_count
    outcome = execute(server, f"EXPLAIN ANALYZE {sql}")
    if outcome.error:
        raise RuntimeError(f"{sql} failed: {outcome.message}")
    totals = dict(re.findall(r"(\w+)=(\d+)", str(outcome.rows[-1][0])))
    return Measurement(sql, mysql_row_count, int(totals["rows_read"]), int(totals["partitions"]))


def measure_workload(name: str, seed: int, mysql_port: int, port: int) -> Iterator[Measurement]:
    """Measures each query of the workload. The database rows_read remains."""
    with connect(mysql_port) as mysql, connect(port) as server:

        def execute_on_both(sql: str) -> None:
            execute(mysql, SHARDING_PATTERN.sub("", sql))
            execute(server, sql)

        for command in ["DROP DATABASE IF EXISTS", "CREATE DATABASE", "USE"]:
            execute_on_both(f"{command} rows_read")
        for statement in WORKLOADS[name](random.Random(seed)):
            sql = EXTENSION_PATTERN.sub(r"\1", statement.sql)
            if sql.startswith(("SELECT", "WITH", "(")):
                yield measure_query(sql, mysql, server)
                continue
            execute_on_both(sql)
            if statement.is_setup and sql.startswith("INSERT"):
                execute_on_both(f"ANALYZE TABLE {sql.split()[2]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mysql-port", type=int, required=True)
    parser.add_argument("--twinleaf-port", type=int, required=True)
    parser.add_argument("--workload", choices=WORKLOADS, default="access_paths")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=10, help="the number of seeds")
    options = parser.parse_args()
    query_count = excess_count = 0
    for seed in range(options.first_seed, options.first_seed + options.seeds):
        ports = options.mysql_port, options.twinleaf_port
        for measurement in measure_workload(options.workload, seed, *ports):
            query_count += 1
            if measurement.is_over_limit():
                excess_count += 1
                counts = f"{measurement.row_count} against {measurement.mysql_row_count}"
                print(f"seed {seed}, {counts}: {measurement.sql}", flush=True)
    print(f"{excess_count} of {query_count} queries read over {MAX_RATIO} times MySQL's rows")


if __name__ == "__main__":
    main()
