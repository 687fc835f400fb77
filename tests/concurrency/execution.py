"""Runs a scenario on a server, and records what its clients were told."""

from __future__ import annotations

import concurrent.futures
import random
import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, query
from tests.concurrency.scenario import Scenario, Statement, Transaction

# After this time a statement counts as blocked, and another client goes on. A wrong guess only
# changes the interleaving.
BLOCKING_TIMEOUT_SECONDS = 0.02


@dataclass(frozen=True)
class Result:
    error_code: int = 0
    row_count: int = 0
    rows: tuple[tuple[Any, ...], ...] = ()
    error_message: str = field(default="", compare=False)

    def __str__(self) -> str:
        if self.error_code:
            return f"error {self.error_code} ({self.error_message[:80]})"
        return str(list(self.rows)) if self.rows else f"{self.row_count} rows"


@dataclass(frozen=True)
class Event:
    statement: Statement
    result: Result
    start_time: float
    end_time: float


@dataclass(eq=False)
class TransactionRecord:
    client_index: int
    isolation_level: str
    events: list[Event] = field(default_factory=list)


def run_statement(connection: pymysql.Connection, sql: str) -> Result:
    """Returns the rows in a canonical order, unless the statement defines one."""
    try:
        with connection.cursor() as cursor:
            row_count = cursor.execute(sql)
            rows = cursor.fetchall()
    except pymysql.DatabaseError as error:
        return Result(error_code=error.args[0], error_message=error.args[1])
    return Result(
        row_count=row_count, rows=tuple(rows if "ORDER BY" in sql else sorted(rows, key=str))
    )


class Client:
    def __init__(self, index: int, connection: pymysql.Connection, transactions: list[Transaction]):
        self.records: list[TransactionRecord] = []
        self._index = index
        self._connection = connection
        self._transactions = deque(transactions)
        self._statements: deque[Statement] = deque()

    def has_statements(self) -> bool:
        return bool(self._statements or self._transactions)

    def run_next_statement(self) -> None:
        if not self._statements:
            transaction = self._transactions.popleft()
            self._statements.extend(transaction.statements)
            self.records.append(TransactionRecord(self._index, transaction.isolation_level))
            query(
                self._connection,
                f"SET SESSION TRANSACTION ISOLATION LEVEL {transaction.isolation_level}",
            )
        statement = self._statements.popleft()
        start_time = time.monotonic()
        result = run_statement(self._connection, statement.sql)
        self.records[-1].events.append(Event(statement, result, start_time, time.monotonic()))
        if result.error_code == RETRYABLE_ERROR:
            self._statements.clear()


def run_scenario(
    scenario: Scenario, connections: Sequence[pymysql.Connection], generator: random.Random
) -> list[TransactionRecord]:
    """Runs one statement at a time, of a random client that is not blocked."""
    for sql in scenario.setup_statements:
        query(connections[0], sql)
    clients = [
        Client(index, connections[index], transactions)
        for index, transactions in enumerate(scenario.client_transactions)
    ]
    futures: dict[Client, concurrent.futures.Future[None]] = {}
    with concurrent.futures.ThreadPoolExecutor(len(clients)) as executor:
        while True:
            for client in [client for client, future in futures.items() if future.done()]:
                futures.pop(client).result()
            ready_clients = [
                client for client in clients if client not in futures and client.has_statements()
            ]
            if ready_clients:
                client = generator.choice(ready_clients)
                futures[client] = executor.submit(client.run_next_statement)
                concurrent.futures.wait([futures[client]], BLOCKING_TIMEOUT_SECONDS)
            elif futures:
                concurrent.futures.wait(futures.values(), return_when="FIRST_COMPLETED")
            else:
                return [record for client in clients for record in client.records]


def format_history(records: list[TransactionRecord]) -> str:
    """Lists the events in the order of their start. A blocked one names the last before its end."""
    entries = sorted(
        ((event, record) for record in records for event in record.events),
        key=lambda entry: entry[0].start_time,
    )
    lines = []
    for number, (event, record) in enumerate(entries, 1):
        last_number = sum(other.start_time < event.end_time for other, _ in entries)
        level = f"[{record.isolation_level}] " if event is record.events[0] else ""
        wait = f" (after {last_number})" if last_number > number else ""
        lines.append(
            f"{number:3} client {record.client_index}: {level}{event.statement.sql} "
            f"-> {event.result}{wait}"
        )
    return "\n".join(lines)
