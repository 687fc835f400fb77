"""Runs seeded workloads on MySQL and on Twinleaf, and reports where their answers differ.

    python3 -m tests.differential.runner --mysql-port 3307 --twinleaf-ports 3306 --seeds 100

It creates and drops databases named differential_* on servers on loopback, as root.
"""

import argparse
import collections
import contextlib
import dataclasses
import random
import re
import sys
from collections.abc import Iterator, Sequence

import pymysql
from pymysql.constants import ER

from tests.differential.binary_protocol import Row
from tests.differential.outcome import Outcome, Statement, connect, execute, find_difference
from tests.differential.parameters import extract_parameters
from tests.differential.schema import EXTENSION_END, EXTENSION_START
from tests.differential.values import COLLATIONS, DAYLIGHT_SAVING_ZONES
from tests.differential.workloads import MISTYPED_WORKLOADS, WORKLOADS

TIME_ZONES = ["+00:00", "-03:30", *DAYLIGHT_SAVING_ZONES[:2]]
EXTENSION_PATTERN = re.compile(f"{re.escape(EXTENSION_START)}(.*?){re.escape(EXTENSION_END)}")
TEMPORAL_LITERAL_PATTERN = re.compile(r"(DATE|TIME|TIMESTAMP)'")


def execute_for_each_row(
    mysql: pymysql.Connection, statement: Statement, rows: Sequence[Row]
) -> Outcome:
    """MySQL can overwrite a literal or a parameter while it computes an earlier row."""
    queries = (f"{statement.sql} WHERE id + 0 = {int(row[0] or 0)}" for row in rows)
    outcomes = [execute(mysql, sql, statement.parameters) for sql in queries]
    failed_or_first = max(outcomes, key=lambda outcome: outcome.error)
    return dataclasses.replace(
        failed_or_first, rows=[row for outcome in outcomes for row in outcome.rows]
    )


def move_condition_to_select_list(sql: str) -> str:
    """In WHERE, MySQL's optimizer can round a constant to the type of the column."""
    query, _, condition = sql.partition(" WHERE ")
    rows = query.replace(" FROM ", f", {condition} AS is_match FROM ")
    return f"SELECT id FROM ({rows} LIMIT 1000000) AS materialized WHERE is_match"


def compare_with_each_item(sql: str) -> str:
    """Replaces IN or BETWEEN by the two comparisons that define it."""
    item = r"((?:'[^']*'|[^',])+)"
    sql = re.sub(rf"c IN \({item}, {item}\) /\*", r"c = \1 OR c = \2 /*", sql)
    return re.sub(r"c BETWEEN (.+) AND ", r"c >= \1 AND c <= ", sql)


def run_workload(
    name: str,
    seed: int,
    mysql_port: int,
    twinleaf_ports: Sequence[int],
    is_prepared: bool = False,
    refusal_counts: collections.Counter[str] | None = None,
) -> Iterator[str]:
    """Yields a report of each difference, and keeps the database if there is one.

    With `refusal_counts`, error 1235 is no difference, and is counted there by its message.
    """
    database = f"differential_{name}_{seed}{'_prepared' if is_prepared else ''}"
    collation = COLLATIONS[seed % len(COLLATIONS)]
    with contextlib.ExitStack() as stack:
        mysql, *servers = (
            stack.enter_context(connect(port)) for port in [mysql_port, *twinleaf_ports]
        )
        for connection in [mysql, *servers]:
            execute(connection, f"DROP DATABASE IF EXISTS {database}")
            execute(connection, f"CREATE DATABASE {database} COLLATE {collation}")
            execute(connection, f"USE {database}")
            execute(connection, "SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci")
            execute(connection, f"SET time_zone = '{TIME_ZONES[seed % len(TIME_ZONES)]}'")
        has_difference = False
        statements = WORKLOADS[name](random.Random(seed))
        if is_prepared:
            generator = random.Random(f"parameters {seed}")
            statements = (
                extract_parameters(statement, generator, name in MISTYPED_WORKLOADS)
                for statement in statements
            )
        for statement in statements:
            parameters = statement.parameters
            sql = EXTENSION_PATTERN.sub(r"\1", statement.sql)
            outcomes = [execute(server, sql, parameters) for server in servers]
            if refusal_counts is not None and all(
                item.error == ER.NOT_SUPPORTED_YET for item in outcomes
            ):
                refusal_counts[outcomes[0].message] += 1
                continue
            reference = execute(mysql, EXTENSION_PATTERN.sub("", statement.sql), parameters)
            for port, actual in zip(twinleaf_ports, outcomes, strict=True):
                expected = reference
                if (
                    statement.is_projection
                    and TEMPORAL_LITERAL_PATTERN.search(sql)
                    and len(actual.rows) == len(expected.rows) > 0
                    and find_difference(statement, expected, actual)
                ):
                    expected = execute_for_each_row(mysql, statement, actual.rows)
                if (
                    statement.has_folded_condition
                    and not expected.error
                    and find_difference(statement, expected, actual)
                ):
                    expected = execute(mysql, move_condition_to_select_list(sql), parameters)
                if statement.has_partly_converted_list and find_difference(
                    statement, expected, actual
                ):
                    expected = execute(mysql, compare_with_each_item(sql), parameters)
                if difference := find_difference(statement, expected, actual):
                    has_difference = True
                    values = f" USING {list(parameters)}" if parameters else ""
                    yield f"{name} seed {seed}, port {port}: {sql}{values}\n    {difference}"
        for connection in [] if has_difference else [mysql, *servers]:
            execute(connection, f"DROP DATABASE {database}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mysql-port", type=int, required=True)
    parser.add_argument("--twinleaf-ports", type=int, nargs="+", required=True)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=10, help="the number of seeds")
    parser.add_argument("--prepared", action="store_true", help="send literals as parameters")
    options = parser.parse_args()
    difference_count = 0
    for name in options.workloads:
        refusal_counts = collections.Counter[str]() if name in MISTYPED_WORKLOADS else None
        for seed in range(options.first_seed, options.first_seed + options.seeds):
            for report in run_workload(
                name,
                seed,
                options.mysql_port,
                options.twinleaf_ports,
                options.prepared,
                refusal_counts,
            ):
                print(report, flush=True)
                difference_count += 1
        for message, count in sorted((refusal_counts or {}).items()):
            print(f"{name}: {count} statements refused: {message}")
    print(f"{difference_count} differences")
    return min(difference_count, 1)


if __name__ == "__main__":
    sys.exit(main())
