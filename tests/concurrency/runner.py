"""Runs the scenarios of one seed on a server, and checks their histories against MySQL."""

import contextlib
import random
from collections.abc import Iterator, Sequence

import pymysql

from tests.cluster.harness import HOST, query
from tests.concurrency.checker import HistoryChecker, read_state
from tests.concurrency.execution import format_history, run_scenario
from tests.concurrency.scenario import MYSQL, Dialect, ScenarioGenerator, generate_schema

CLIENT_COUNT = 3
# No scenario waits this long unless a deadlock goes undetected, which is then a violation.
LOCK_WAIT_TIMEOUT_SECONDS = 10


def connect(port: int, database: str | None = None) -> pymysql.Connection:
    return pymysql.connect(
        host=HOST,
        port=port,
        user="root",
        database=database,
        autocommit=True,
        read_timeout=60,
        init_command=f"SET innodb_lock_wait_timeout = {LOCK_WAIT_TIMEOUT_SECONDS}",
    )


@contextlib.contextmanager
def open_database(
    name: str, schema: list[str], ports: Sequence[int]
) -> Iterator[list[pymysql.Connection]]:
    """Yields a connection to a new database for each of `ports`."""
    with connect(ports[0]) as owner:
        for sql in [
            f"DROP DATABASE IF EXISTS {name}",
            f"CREATE DATABASE {name}",
            f"USE {name}",
            *schema,
        ]:
            query(owner, sql)
        with contextlib.ExitStack() as stack:
            yield [stack.enter_context(connect(port, name)) for port in ports]
        query(owner, f"DROP DATABASE {name}")


def run_seed(
    seed: int, scenario_count: int, dialect: Dialect, ports: Sequence[int], mysql_port: int
) -> Iterator[str]:
    """Yields a report for each history that MySQL excludes. The clients are spread over `ports`."""
    client_ports = [ports[index % len(ports)] for index in range(CLIENT_COUNT)]
    with (
        open_database(
            f"concurrency_{seed}", generate_schema(seed, dialect), client_ports
        ) as connections,
        open_database(
            f"reference_{seed}", generate_schema(seed, MYSQL), [mysql_port]
        ) as references,
    ):
        checker = HistoryChecker(references[0])
        for index in range(scenario_count):
            generator = random.Random(f"{seed}/{index}")
            scenario = ScenarioGenerator(generator, dialect).generate_scenario()
            records = run_scenario(scenario, connections, generator)
            final_state = read_state(connections[0])
            if violation := checker.find_violation(scenario.setup_statements, records, final_state):
                yield "\n".join(
                    [
                        f"seed {seed}, scenario {index}: {violation}",
                        *generate_schema(seed, dialect),
                        *(sql for sql in scenario.setup_statements if sql.startswith("INSERT")),
                        format_history(records),
                    ]
                )
