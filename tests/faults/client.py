"""One MySQL connection that records each operation with its times and its reply."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Iterator, Sequence
from typing import Any

import pymysql

from tests.cluster.harness import HOST, RETRYABLE_ERROR, query
from tests.faults.history import (
    CONNECTION_ERROR,
    SHUTDOWN_ERROR,
    WRITE_ID_LENGTH,
    WRONG_ROW_COUNT_ERROR,
    Kind,
    Observation,
    Operation,
    Outcome,
    Total,
)

TIMEOUT_SECONDS = 90
FIRST_CLIENT_ERROR = 2000
LAST_CLIENT_ERROR = 2999
REFUSAL_ERRORS = (RETRYABLE_ERROR, SHUTDOWN_ERROR)


def create_tables(connection: pymysql.Connection, database: str, key_count: int) -> None:
    query(connection, f"CREATE DATABASE {database}")
    query(
        connection,
        f"CREATE TABLE {database}.accounts (id INT PRIMARY KEY, balance INT NOT NULL DEFAULT 0,"
        " write_ids MEDIUMTEXT NOT NULL)",
    )
    query(
        connection,
        f"CREATE TABLE {database}.payments (account INT, id CHAR({WRITE_ID_LENGTH}),"
        " serial BIGINT AUTO_INCREMENT, PRIMARY KEY (account, id), KEY (serial),"
        " SHARD KEY (account))",
    )
    rows = ",".join(f"({key}, '')" for key in range(key_count))
    query(connection, f"INSERT INTO {database}.accounts (id, write_ids) VALUES {rows}")


def get_error_code(error: Exception) -> int:
    """Returns the server's error number, or CONNECTION_ERROR for any error of the connection."""
    code = error.args[0] if isinstance(error, pymysql.MySQLError) else 0
    if not isinstance(code, int) or not code or FIRST_CLIENT_ERROR <= code <= LAST_CLIENT_ERROR:
        return CONNECTION_ERROR
    return code


class Client:
    """Never retries. It connects again to the same aggregator after a lost connection."""

    def __init__(self, index: int, aggregator: str, port: int, database: str):
        self.operations: list[Operation] = []
        self._index = index
        self._aggregator = aggregator
        self._port = port
        self._database = database
        self._connection: Any = None
        self._is_commit_sent = False

    def append(self, key: int) -> None:
        with self._record(Kind.APPEND, (key,), is_write=True) as operation:
            self._update(operation, (key,), "0", is_commit=True)

    def insert(self, key: int) -> None:
        with self._record(Kind.INSERT, (key,), is_write=True) as operation:
            sql = f"INSERT INTO payments (account, id) VALUES ({key}, '{operation.write_id}')"
            self._write(sql, expected_row_count=1, is_commit=True)

    def transfer_in_one_statement(self, keys: Sequence[int], amount: int) -> None:
        with self._record(Kind.TRANSFER, keys, is_write=True) as operation:
            change = f"IF(id = {keys[0]}, {-amount}, {amount})"
            self._update(operation, keys, change, is_commit=True)

    def transfer(
        self, keys: Sequence[int], amount: int, commit: bool = True, hold_seconds: float = 0
    ) -> None:
        """Updates `keys` in their order, and holds their locks for `hold_seconds`."""
        with self._record(Kind.TRANSFER, keys, is_write=True) as operation:
            self._execute("BEGIN")
            self._update(operation, keys[:1], str(-amount))
            self._update(operation, keys[1:], str(amount))
            time.sleep(hold_seconds)
            self._execute("COMMIT" if commit else "ROLLBACK", is_commit=commit)
            if not commit:
                operation.outcome = Outcome.NOT_APPLIED

    def read(self, keys: Sequence[int]) -> None:
        with self._record(Kind.READ, keys) as operation:
            operation.observations = self._select(keys)

    def read_in_transaction(self, keys: Sequence[int]) -> None:
        """Reads `keys` with two statements of one REPEATABLE READ transaction."""
        with self._record(Kind.READ, keys) as operation:
            operation.is_repeatable_read = True
            self._execute("START TRANSACTION WITH CONSISTENT SNAPSHOT")
            observations = self._select(keys[::2]) + self._select(keys[1::2])
            self._execute("COMMIT")
            operation.observations = observations

    def start_unused_snapshots(self, count: int) -> None:
        """Adds to the demand for the cluster clock. Nothing is read, so nothing is recorded."""
        try:
            for _ in range(count):
                self._execute("START TRANSACTION WITH CONSISTENT SNAPSHOT")
            self._execute("COMMIT")
        except (pymysql.MySQLError, OSError):
            self.close()

    def read_total(self) -> None:
        with self._record(Kind.TOTAL, ()) as operation:
            sql = "SELECT COUNT(*), SUM(balance), SUM(LENGTH(write_ids)) FROM accounts"
            row_count, balance, length = self._execute(sql).fetchone()
            operation.total = Total(
                row_count, int(balance or 0), int(length or 0) // WRITE_ID_LENGTH
            )

    def close(self) -> None:
        if self._connection is not None and self._connection.open:
            self._connection.close()
        self._connection = None

    def _select(self, keys: Sequence[int]) -> tuple[Observation, ...]:
        rows = self._execute(f"SELECT id, write_ids FROM accounts WHERE {match_keys(keys)}")
        return tuple(Observation.from_list(int(key), write_ids) for key, write_ids in rows)

    def _update(
        self, operation: Operation, keys: Sequence[int], change: str, is_commit: bool = False
    ) -> None:
        sql = (
            f"UPDATE accounts SET balance = balance + {change},"
            f" write_ids = CONCAT(write_ids, '{operation.write_id}') WHERE {match_keys(keys)}"
        )
        self._write(sql, len(keys), is_commit)

    def _write(self, sql: str, expected_row_count: int, is_commit: bool) -> None:
        if (row_count := self._execute(sql, is_commit).rowcount) != expected_row_count:
            message = f"{row_count} rows changed, expected {expected_row_count}"
            raise pymysql.DataError(WRONG_ROW_COUNT_ERROR, message)

    def _execute(self, sql: str, is_commit: bool = False) -> Any:
        if self._connection is None:
            self._connection = pymysql.connect(
                host=HOST,
                port=self._port,
                user="root",
                database=self._database,
                autocommit=True,
                read_timeout=TIMEOUT_SECONDS,
            )
        self._is_commit_sent = is_commit
        cursor = self._connection.cursor()
        cursor.execute(sql)
        return cursor

    @contextlib.contextmanager
    def _record(
        self, kind: Kind, keys: Sequence[int], is_write: bool = False
    ) -> Iterator[Operation]:
        write_id = f"{self._index:03x}{len(self.operations):05x}" if is_write else ""
        operation = Operation(
            kind, tuple(keys), self._aggregator, time.monotonic(), write_id=write_id
        )
        self._is_commit_sent = False
        try:
            yield operation
        except (pymysql.MySQLError, OSError) as error:
            operation.error_code = get_error_code(error)
            operation.error_message = str(error.args[-1])
            may_be_applied = self._is_commit_sent and operation.error_code not in REFUSAL_ERRORS
            operation.outcome = Outcome.UNKNOWN if may_be_applied else Outcome.NOT_APPLIED
        operation.end = time.monotonic()
        self.operations.append(operation)
        if operation.error_code == RETRYABLE_ERROR and self._connection is not None:
            # Error 1213 rolls back the whole transaction, so this must commit nothing.
            with contextlib.suppress(pymysql.MySQLError, OSError):
                self._execute("COMMIT")
        elif operation.error_code:
            self.close()


def match_keys(keys: Sequence[int]) -> str:
    return f"id = {keys[0]}" if len(keys) == 1 else f"id IN ({','.join(map(str, keys))})"
