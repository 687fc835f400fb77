"""Runs seeded workloads on MySQL and on Twinleaf, and reports where their answers differ.

    python3 -m tests.differential.runner --mysql-port 3307 --twinleaf-ports 3306 --seeds 100

It creates and drops databases named differential_* on servers on loopback, as root.
"""

import argparse
import contextlib
import random
import re
import sys
from collections.abc import Iterator, Sequence

from tests.differential.outcome import connect, execute, find_difference
from tests.differential.parameters import extract_parameters
from tests.differential.schema import EXTENSION_END, EXTENSION_START
from tests.differential.values import COLLATIONS, DAYLIGHT_SAVING_ZONES
from tests.differential.workloads import WORKLOADS

TIME_ZONES = ["+00:00", "-03:30", *DAYLIGHT_SAVING_ZONES[:2]]
EXTENSION_PATTERN = re.compile(f"{re.escape(EXTENSION_START)}(.*?){re.escape(EXTENSION_END)}")


def run_workload(
    name: str, seed: int, mysql_port: int, twinleaf_ports: Sequence[int], is_prepared: bool = False
) -> Iterator[str]:
    """Yields a report of each difference, and keeps the database if there is one."""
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
            statements = (extract_parameters(statement, generator) for statement in statements)
        for statement in statements:
            parameters = statement.parameters
            expected = execute(mysql, EXTENSION_PATTERN.sub("", statement.sql), parameters)
            sql = EXTENSION_PATTERN.sub(r"\1", statement.sql)
            for port, server in zip(twinleaf_ports, servers, strict=True):
                actual = execute(server, sql, parameters)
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
        for seed in range(options.first_seed, options.first_seed + options.seeds):
            for report in run_workload(
                name, seed, options.mysql_port, options.twinleaf_ports, options.prepared
            ):
                print(report, flush=True)
                difference_count += 1
    print(f"{difference_count} differences")
    return min(difference_count, 1)


if __name__ == "__main__":
    sys.exit(main())
