"""Decides whether MySQL could have produced a history, with a MySQL server as the evaluator.

Two servers lock differently, so they need not block at the same statements. But InnoDB holds row
and gap locks until a transaction ends. So its writes and locking reads have the results of a serial
run in commit order, and a plain read sees a prefix of that order plus the transaction's own rows.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import pymysql

from tests.cluster.harness import RETRYABLE_ERROR, query
from tests.concurrency.execution import Event, Result, TransactionRecord, run_statement
from tests.concurrency.scenario import TABLE_NAMES, Kind

# Which of several violations a statement reports depends on its plan.
CONSTRAINT_ERRORS = {1062, 1451, 1452, 1761}

RowKey = tuple[str, int]
# A row is None if the transaction has deleted it.
State = dict[RowKey, tuple[Any, ...] | None]


class ViolationError(Exception):
    """A result that one order of the commits does not explain."""


@dataclass(frozen=True)
class PlainRead:
    event: Event
    own_rows: State


def read_state(connection: pymysql.Connection) -> State:
    sql = " UNION ALL ".join(f"SELECT '{name}', {name}.* FROM {name}" for name in TABLE_NAMES)
    return {(row[0], row[1]): row[1:] for row in query(connection, sql)}


def get_effective_events(record: TransactionRecord) -> list[Event]:
    """Leaves out a statement that was aborted. During the last event, all locks were held."""
    return [event for event in record.events if event.result.error_code != RETRYABLE_ERROR]


def list_commit_orders(records: list[TransactionRecord]) -> Iterator[list[TransactionRecord]]:
    """Yields the orders that agree with real time. There are several if statements were blocked."""
    if not records:
        yield []
        return
    first_end_time = min(get_effective_events(record)[-1].end_time for record in records)
    for record in sorted(records, key=lambda record: get_effective_events(record)[-1].end_time):
        if get_effective_events(record)[-1].start_time <= first_end_time:
            for order in list_commit_orders([other for other in records if other is not record]):
                yield [record, *order]


def describe_difference(event: Event, expected: Result) -> str:
    return f"{event.statement.sql} returned {event.result}, expected {expected}"


class HistoryChecker:
    def __init__(self, reference: pymysql.Connection):
        """`reference` is an autocommit connection to MySQL, in a database that has the schema."""
        self._reference = reference

    def find_violation(
        self, setup_statements: list[str], records: list[TransactionRecord], final_state: State
    ) -> str | None:
        """Returns None if some order of the commits explains the history."""
        violations = []
        for order in list_commit_orders(
            [record for record in records if get_effective_events(record)]
        ):
            for sql in ["ROLLBACK", *setup_statements]:
                query(self._reference, sql)
            try:
                self._check_order(order, final_state)
            except ViolationError as violation:
                violations.append(str(violation))
            else:
                return None
        return violations[0]

    def _check_order(self, order: list[TransactionRecord], final_state: State) -> None:
        states = [read_state(self._reference)]
        plain_reads = {}
        for record in order:
            plain_reads[record] = self._replay_transaction(record, states[-1])
            query(self._reference, "ROLLBACK")
            states.append(read_state(self._reference))
        if states[-1] != final_state:
            raise ViolationError(
                f"the final state has {final_state.items() - states[-1].items()}, "
                f"expected {states[-1].items() - final_state.items()}"
            )
        commits = [get_effective_events(record)[-1] for record in order]
        for record, reads in plain_reads.items():
            if record.isolation_level != "REPEATABLE READ":
                for read in reads:
                    self._check_snapshot([read], read.event, commits, states)
            elif reads:
                begin = record.events[0]
                has_snapshot = begin.statement.sql.endswith("CONSISTENT SNAPSHOT")
                self._check_snapshot(
                    reads, begin if has_snapshot else reads[0].event, commits, states
                )

    def _replay_transaction(self, record: TransactionRecord, state: State) -> list[PlainRead]:
        """Checks the statements that lock, and returns the others."""
        is_serializable = record.isolation_level == "SERIALIZABLE"
        is_autocommit = record.events[0].statement.kind != Kind.BEGIN
        plain_reads = []
        own_rows: State = {}
        savepoint = (state, own_rows)
        for event in get_effective_events(record):
            kind = event.statement.kind
            if kind == Kind.PLAIN_READ and (is_autocommit or not is_serializable):
                plain_reads.append(PlainRead(event, own_rows))
                continue
            # As in MySQL, these levels keep no lock for it, so its result can change.
            if (
                kind == Kind.COUNTER_UPDATE
                and event.result == Result()
                and record.isolation_level in ("READ UNCOMMITTED", "READ COMMITTED")
                and not is_autocommit
            ):
                continue
            expected = run_statement(self._reference, event.statement.sql)
            if (
                expected != event.result
                and not {expected.error_code, event.result.error_code} <= CONSTRAINT_ERRORS
            ):
                raise ViolationError(describe_difference(event, expected))
            if expected.error_code and expected.error_code not in CONSTRAINT_ERRORS:
                raise RuntimeError(
                    f"the generated statement {event.statement.sql} gives {expected}"
                )
            if kind == Kind.SAVEPOINT:
                savepoint = (state, own_rows)
            elif kind == Kind.ROLLBACK_TO_SAVEPOINT:
                state, own_rows = savepoint
            elif kind in (Kind.WRITE, Kind.COUNTER_UPDATE) and expected.row_count:
                previous_state, state = state, read_state(self._reference)
                changes = previous_state.items() ^ state.items()
                own_rows = own_rows | {key: state.get(key) for key, _ in changes}
        return plain_reads

    def _check_snapshot(
        self,
        reads: list[PlainRead],
        first_event: Event,
        commits: Sequence[Event],
        states: Sequence[State],
    ) -> None:
        """Requires that `reads` saw one of the `states` that were current during `first_event`."""
        violation = f"no state was current during {first_event.statement.sql}"
        for commit_count, state in enumerate(states):
            if any(
                commit.start_time > first_event.end_time for commit in commits[:commit_count]
            ) or any(commit.end_time < first_event.start_time for commit in commits[commit_count:]):
                continue
            for read in reads:
                expected = self._evaluate_read(read.event.statement.sql, state | read.own_rows)
                if expected != read.event.result:
                    violation = describe_difference(read.event, expected)
                    break
            else:
                return
        raise ViolationError(violation)

    def _evaluate_read(self, sql: str, state: State) -> Result:
        """Runs `sql` on common table expressions that hide the tables and have no constraints."""
        selects = {name: [f"SELECT * FROM {name} WHERE FALSE"] for name in TABLE_NAMES}
        for (name, _), row in state.items():
            if row is not None:
                selects[name].append(f"SELECT {', '.join(map(self._reference.escape, row))}")
        tables = ", ".join(f"{name} AS ({' UNION ALL '.join(selects[name])})" for name in selects)
        return run_statement(self._reference, f"WITH {tables} {sql}")
