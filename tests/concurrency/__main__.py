"""Checks random interleavings on a running server against a running MySQL 8.4."""

import argparse
import dataclasses
import sys

from tests.concurrency.runner import run_seed
from tests.concurrency.scenario import ISOLATION_LEVELS, MYSQL, TWINLEAF


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.concurrency", description=__doc__)
    parser.add_argument("--mysql-port", type=int, required=True, help="of the reference")
    parser.add_argument(
        "--ports",
        type=int,
        nargs="+",
        help="of Twinleaf's aggregators (default: test MySQL itself)",
    )
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=10, help="each seed has its own schema")
    parser.add_argument("--scenario-count", type=int, default=100, help="for each seed")
    parser.add_argument("--isolation-levels", nargs="+", choices=ISOLATION_LEVELS)
    arguments = parser.parse_args()
    dialect = TWINLEAF if arguments.ports else MYSQL
    if arguments.isolation_levels:
        dialect = dataclasses.replace(dialect, isolation_levels=tuple(arguments.isolation_levels))
    ports = arguments.ports or [arguments.mysql_port]
    violation_count = 0
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count):
        for report in run_seed(
            seed, arguments.scenario_count, dialect, ports, arguments.mysql_port
        ):
            violation_count += 1
            print(report, end="\n\n", flush=True)
    history_count = arguments.seed_count * arguments.scenario_count
    print(f"{violation_count} violations in {history_count} histories")
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
