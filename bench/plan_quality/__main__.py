"""Counts the generated queries for which Twinleaf reads over ten times MySQL 8.4's rows.

Run `make build` first, then `/usr/bin/python3 -m bench.plan_quality` from the repository's root.
Both servers get the same rows and indexes, and must give the same results. MySQL's rows are its
Handler_read counters. Only MySQL gets ANALYZE TABLE.
"""

from __future__ import annotations

import argparse
import random
import re
import tempfile
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pymysql

from bench.plan_quality.dataset import Table, generate_tables
from bench.plan_quality.queries import QueryGenerator
from tests.cluster.harness import HOST, Cluster, query
from tests.differential.reference import run_mysql

MAX_RATIO = 10
MYSQL_PORT_OFFSET = 999


@dataclass(frozen=True)
class Measurement:
    sql: str
    mysql_row_count: int
    row_count: int
    partition_access_count: int

    def is_over_limit(self, free_row_count: int = 0) -> bool:
        return self.row_count - free_row_count > MAX_RATIO * max(1, self.mysql_row_count)


def load_tables(connection: pymysql.Connection, tables: list[Table], is_sharded: bool) -> None:
    for command in ["DROP DATABASE IF EXISTS", "CREATE DATABASE", "USE"]:
        query(connection, f"{command} plan_quality")
    for table in tables:
        query(connection, table.format_definition(is_sharded))
        with connection.cursor() as cursor:
            cursor.executemany(
                f"INSERT INTO {table.name} VALUES ({', '.join(['%s'] * len(table.values))})",
                list(zip(*table.values.values(), strict=True)),
            )
        if not is_sharded:
            query(connection, f"ANALYZE TABLE {table.name}")


def count_handler_reads(mysql: pymysql.Connection) -> int:
    return sum(int(row[1]) for row in query(mysql, "SHOW SESSION STATUS LIKE 'Handler_read%'"))


def measure_query(sql: str, mysql: pymysql.Connection, twinleaf: pymysql.Connection) -> Measurement:
    earlier_count = count_handler_reads(mysql)
    expected_rows = query(mysql, sql)
    mysql_row_count = count_handler_reads(mysql) - earlier_count
    if Counter(query(twinleaf, sql)) != Counter(expected_rows):
        raise RuntimeError(f"The results differ for {sql}")
    totals = dict(re.findall(r"(\w+)=(\d+)", query(twinleaf, f"EXPLAIN ANALYZE {sql}")[-1][0]))
    return Measurement(sql, mysql_row_count, int(totals["rows_read"]), int(totals["partitions"]))


def measure_seeds(
    options: argparse.Namespace, mysql: pymysql.Connection, twinleaf: pymysql.Connection
) -> Iterator[Measurement]:
    for seed in range(options.first_seed, options.first_seed + options.seeds):
        generator = random.Random(seed)
        tables = generate_tables(generator, options.scale)
        load_tables(mysql, tables, is_sharded=False)
        load_tables(twinleaf, tables, is_sharded=True)
        queries = QueryGenerator(generator, tables)
        for _ in range(options.queries):
            measurement = measure_query(queries.generate_query(), mysql, twinleaf)
            if measurement.is_over_limit():
                counts = f"{measurement.row_count} against {measurement.mysql_row_count}"
                print(f"seed {seed}, {counts}: {measurement.sql}", flush=True)
            yield measurement


def print_summary(measurements: list[Measurement]) -> None:
    counts = {
        "": sum(item.is_over_limit() for item in measurements),
        ", beyond one row for each partition of a call": sum(
            item.is_over_limit(item.partition_access_count) for item in measurements
        ),
        ", beyond 1,000 rows": sum(item.is_over_limit(1000) for item in measurements),
    }
    for qualifier, count in counts.items():
        share = f"{count} of {len(measurements)} ({count / len(measurements):.1%})"
        print(f"Over {MAX_RATIO} times MySQL's rows{qualifier}: {share}")
    print(f"Rows read by MySQL: {sum(item.mysql_row_count for item in measurements):,}")
    print(f"Rows read by Twinleaf: {sum(item.row_count for item in measurements):,}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--seeds", type=int, default=4, help="the number of data sets")
    parser.add_argument("--queries", type=int, default=500, help="for each data set")
    parser.add_argument("--scale", type=float, default=1, help="1 gives about 130,000 rows")
    parser.add_argument("--partitions", type=int, default=16)
    parser.add_argument("--port", type=int, default=7000, help="the first of 1,000 ports")
    parser.add_argument("--directory", default="/var/tmp", help="gets a temporary directory")
    options = parser.parse_args()
    mysql_port = options.port + MYSQL_PORT_OFFSET
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        Cluster(
            Path(directory),
            options.port,
            aggregators=1,
            leaves=2,
            leaf_threads=2,
            partitions=options.partitions,
        ) as cluster,
        run_mysql(mysql_port),
        pymysql.connect(host=HOST, port=mysql_port, user="root", autocommit=True) as mysql,
        cluster.connect() as twinleaf,
    ):
        print_summary(list(measure_seeds(options, mysql, twinleaf)))


if __name__ == "__main__":
    main()
