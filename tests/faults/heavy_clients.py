"""Clients that demand as much as they can. Each raises AssertionError for a wrong result."""

from __future__ import annotations

import contextlib
import json
import random
import time
import zlib
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pymysql
from pymysql.constants import COMMAND

from tests.cluster.harness import READ_TIMEOUT_SECONDS, Cluster, query

# Each of these names a limit.
LIMIT_ERRORS = (1041, 1197, 1461, 3170, 3699)
SMALL_ROW_COUNT = 10_000
WIDE_ROW_BYTES = 4000
MEBIBYTE = 1 << 20
# A statement that exceeds READ_TIMEOUT_SECONDS is a violation, and one that exceeds this ends the
# scenario before its other checks.
HANG_TIMEOUT_SECONDS = 2 * READ_TIMEOUT_SECONDS


def join_terms(count: int, pattern: str, separator: str = ",") -> str:
    return separator.join(pattern.format(index) for index in range(count))


def read_memory_limit(cluster: Cluster) -> int:
    return int(json.loads((cluster.directory / "cluster.json").read_text())["memory_limit"])


@contextlib.contextmanager
def measure_peak_memory(cluster: Cluster) -> Iterator[dict[str, float]]:
    """Yields a dict that gets each node's peak resident memory, as a fraction of its limit."""
    limit = read_memory_limit(cluster)
    names = [node["name"] for node in cluster.get_status()["nodes"]]
    processes = {name: Path(f"/proc/{cluster.get_pid(name)}") for name in names}
    for process in processes.values():
        (process / "clear_refs").write_text("5")
    peaks: dict[str, float] = {}
    yield peaks
    for name, process in processes.items():
        kibibytes = int((process / "status").read_text().split("VmHWM:")[1].split()[0])
        peaks[name] = 1024 * kibibytes / limit


class HeavyClients:
    """Creates its tables in `database`. `outcomes` counts statements by error number, 0 for OK."""

    def __init__(self, cluster: Cluster, database: str):
        self._cluster = cluster
        self._database = database
        self.outcomes: Counter[int] = Counter()
        self.slow_statements: list[str] = []
        with self._connect() as connection:
            for definition in (
                "small (a INT, b INT, n INT, PRIMARY KEY (a, b), SHARD KEY (a))",
                "wide (tenant INT, id INT, n INT, payload LONGBLOB,"
                " PRIMARY KEY (tenant, id), SHARD KEY (tenant))",
            ):
                query(connection, f"CREATE TABLE {definition}")
            rows = join_terms(SMALL_ROW_COUNT, "({0},{0},{0})")
            query(connection, f"INSERT INTO small VALUES {rows}")

    def look_up_batches(self) -> None:
        keys = join_terms(SMALL_ROW_COUNT, "({0},{0})")

        def look_up(connection: pymysql.Connection, index: int) -> None:
            columns = "a, b" if index % 4 else "b, n"
            sql = f"SELECT COUNT(*) FROM small WHERE ({columns}) IN ({keys})"
            for _ in range(3):
                self._run(connection, sql, SMALL_ROW_COUNT)

        self._run_clients(32, look_up)

    def send_long_statements(self) -> None:
        count_rows = "SELECT COUNT(*) FROM small WHERE "
        with self._connect() as connection:
            for count in (2 * SMALL_ROW_COUNT, 100_000, 380_000):
                for condition in (
                    f"a IN ({join_terms(count, '{}')})",
                    join_terms(count, "(b={0} AND n={0})", " OR "),
                    f"a = CASE n {join_terms(count, 'WHEN {0} THEN {0}', ' ')} END",
                ):
                    self._run(connection, count_rows + condition, SMALL_ROW_COUNT)
                    self._run(connection, f"PREPARE long_one FROM '{count_rows}{condition}'")
                branches = join_terms(count, "WHEN b={0} THEN {0}", " ")
                self._run(connection, f"UPDATE small SET n = CASE {branches} END")
            for count in (500, 50_000):
                branches = join_terms(count, "SELECT {}", " UNION ")
                self._run(connection, f"SELECT COUNT(*) FROM ({branches}) u", count)

    def call_expensive_functions(self) -> None:
        conditions = [
            "REPEAT('a', 200000 + n) LIKE CONCAT('%', REPEAT('a', 10000), 'b%')",
            "REPEAT('a', 40 + n) REGEXP '(a+)+b'",
            "JSON_LENGTH(CONCAT('[', REPEAT('1,', 1000000 + n), '1]'))",
            "CRC32(UPPER(REPEAT('é', 15000000 + n)))",
            join_terms(100, "CRC32(REPEAT(n, 3000000 + {}))", "+"),
            f"LENGTH(CONCAT({join_terms(50, 'SPACE(30000000 + n + {})')}))",
        ]

        def call_functions(connection: pymysql.Connection, index: int) -> None:
            for condition in conditions:
                row = f"a = {index} AND b = {index} AND {condition}"
                self._run(connection, f"SELECT {condition} FROM (SELECT 1 n) one")
                self._run(connection, f"SELECT n FROM small WHERE {row}")
                self._run(connection, f"UPDATE IGNORE small SET n = a WHERE {row}")

        self._run_clients(4, call_functions)

    def sort_and_group(self) -> None:
        pairs = "small x, small y WHERE y.a < 1000"
        value = "x.n * 1000 + y.n"

        def run_queries(connection: pymysql.Connection, _: int) -> None:
            self._run(connection, f"SELECT COUNT(DISTINCT {value}) FROM {pairs}", 10_000_000)
            self._run(
                connection, f"SELECT {value} v FROM {pairs} ORDER BY v LIMIT 9000000, 1", 9_000_000
            )

        self._run_clients(8, run_queries, HANG_TIMEOUT_SECONDS)
        with self._connect() as connection:
            values = "(SELECT x.n * 30 + y.n v FROM small x, small y WHERE y.a < 30) pairs"
            for selection, expected in (
                ("COUNT(DISTINCT v)", 300_000),
                ("JSON_LENGTH(JSON_ARRAYAGG(v))", 300_000),
                ("LEFT(GROUP_CONCAT(v ORDER BY v DESC), 13)", "299999,299998"),
            ):
                self._run(connection, f"SELECT {selection} FROM {values}", expected)
            self._run(connection, f"SELECT v FROM {values} ORDER BY v LIMIT 290000, 1", 290_000)

    def write_large_transactions(self) -> None:
        with self._connect() as connection:
            for tenant, row_count, row_bytes in (
                ("0", 10_000, WIDE_ROW_BYTES),
                ("x.a % 2", 30_000, WIDE_ROW_BYTES),
                ("x.a", 200_000, 100),
                ("x.a", 2_000_000, 100),
            ):
                if not self._insert_rows(connection, tenant, row_count, row_bytes):
                    continue
                is_updated = self._run(connection, "UPDATE wide SET n = n + 1")
                self._run(connection, "SELECT SUM(n) FROM wide", row_count * is_updated)
                if self._run(connection, "DELETE FROM wide"):
                    self._run(connection, "SELECT COUNT(*) FROM wide", 0)
                query(connection, "TRUNCATE wide")

    def lock_many_rows(self) -> None:
        with self._connect() as connection:
            for tenant in ("0", "x.a % 3"):
                assert self._insert_rows(connection, tenant, SMALL_ROW_COUNT, 1000)
                sql = "SELECT *, payload, payload FROM wide"
                expected_rows = sorted(query(connection, sql))
                for control in ("BEGIN", "SAVEPOINT first", "COMMIT"):
                    self._run(connection, control)
                    is_correct = sorted(query(connection, f"{sql} FOR UPDATE")) == expected_rows
                    assert is_correct, f"wrong result of a locking read after {control}"
                query(connection, "TRUNCATE wide")

    def transfer_large_rows(self) -> None:

        for size in (12 * MEBIBYTE, 60 * MEBIBYTE):
            payload = random.Random(size).randbytes(size // 2).hex().encode()

            def write(connection: pymysql.Connection, index: int, data: bytes = payload) -> None:
                values = b"(%d, %d, 0, '%s')" % (index, len(data), data)
                self._run(connection, b"REPLACE INTO wide VALUES " + values)

            def read(connection: pymysql.Connection, index: int, data: bytes = payload) -> None:
                row = f"FROM wide WHERE tenant = {index % 2} AND id = {len(data)}"
                self._run(connection, f"SELECT payload {row}", data)
                self._run(connection, f"SELECT CRC32(payload) {row}", zlib.crc32(data))
                self._run(connection, f"SELECT {join_terms(50, 'payload')} {row}", data)

            self._run_clients(2, write)
            self._run_clients(16, read)

    def leave_results_unread(self) -> None:
        with contextlib.ExitStack() as stack:
            connections = [stack.enter_context(self._connect()) for _ in range(600)]
            for index in range(40):
                rows = join_terms(500, f"({{}}, {index}, 0, SPACE({WIDE_ROW_BYTES}))")
                assert self._run(connections[0], f"INSERT INTO wide VALUES {rows}")
            for connection in connections:
                connection._execute_command(COMMAND.COM_QUERY, "SELECT * FROM wide")
            time.sleep(3)

    def leave_transactions_open(self) -> None:
        with contextlib.ExitStack() as stack:
            for index in range(600):
                connection = stack.enter_context(self._connect())
                query(connection, "BEGIN")
                rows = join_terms(256, f"({{}}, {index}, 0, SPACE({WIDE_ROW_BYTES}))")
                self._run(connection, f"INSERT INTO wide VALUES {rows}")
            with self._connect() as connection:
                for sql in ("BEGIN", "UPDATE small SET n = 1 WHERE a = 0 AND b = 0", "COMMIT"):
                    query(connection, sql)
            time.sleep(1)

    def fill_sessions(self) -> None:
        def fill(connection: pymysql.Connection, _: int) -> None:
            for index in range(100):
                self._run(connection, f"SET @large{index} = CONCAT('DO 1', SPACE(1000000))")
                self._run(connection, f"SET {join_terms(30, f'@v{index}_{{}} = SPACE(30000)')}")
                if self._run(connection, "SET @text = CONCAT('DO 1', SPACE(500000))"):
                    self._run(connection, f"PREPARE s{index} FROM @text")

        self._run_clients(8, fill)

    def _connect(self, read_timeout: int = READ_TIMEOUT_SECONDS) -> pymysql.Connection:
        return self._cluster.connect(
            database=self._database, max_allowed_packet=1 << 30, read_timeout=read_timeout
        )

    def _run_clients(
        self,
        count: int,
        run: Callable[[pymysql.Connection, int], None],
        read_timeout: int = READ_TIMEOUT_SECONDS,
    ) -> None:
        def run_client(index: int) -> None:
            with self._connect(read_timeout) as connection:
                run(connection, index)

        with ThreadPoolExecutor(count) as pool:
            list(pool.map(run_client, range(count)))

    def _run(self, connection: pymysql.Connection, sql: Any, expected: object = None) -> bool:
        """Returns False after a refusal. `expected` is the first value of each row, if given."""
        start_time = time.monotonic()
        try:
            rows = query(connection, sql)
        except pymysql.MySQLError as error:
            assert error.args[0] in LIMIT_ERRORS, f"{error} for {sql[:100]}"
            self.outcomes[error.args[0]] += 1
            return False
        if (seconds := time.monotonic() - start_time) > READ_TIMEOUT_SECONDS:
            self.slow_statements.append(f"{seconds:.0f} s for {sql[:100]}")
        is_correct = expected is None or all(row[0] == expected for row in rows)
        assert is_correct, f"wrong result of {sql[:100]}"
        self.outcomes[0] += 1
        return True

    def _insert_rows(
        self, connection: pymysql.Connection, tenant: str, row_count: int, row_bytes: int
    ) -> bool:
        return self._run(
            connection,
            f"INSERT INTO wide SELECT {tenant}, y.a * {SMALL_ROW_COUNT} + x.a, 0,"
            f" REPEAT(RANDOM_BYTES({row_bytes // 4}), 4)"
            f" FROM small x, small y WHERE y.a < {row_count // SMALL_ROW_COUNT}",
        )


HEAVY_LOADS: dict[str, Callable[[HeavyClients], None]] = {
    "batch-lookups": HeavyClients.look_up_batches,
    "long-statements": HeavyClients.send_long_statements,
    "functions": HeavyClients.call_expensive_functions,
    "sorts": HeavyClients.sort_and_group,
    "large-transactions": HeavyClients.write_large_transactions,
    "locking-reads": HeavyClients.lock_many_rows,
    "large-rows": HeavyClients.transfer_large_rows,
    "unread-results": HeavyClients.leave_results_unread,
    "idle-transactions": HeavyClients.leave_transactions_open,
    "session-state": HeavyClients.fill_sessions,
}
