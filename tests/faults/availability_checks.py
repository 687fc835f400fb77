"""Checks and measurements of errors and waits, which depend on what the fault was."""

from __future__ import annotations

import bisect
import itertools
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field

from tests.cluster.harness import RETRYABLE_ERROR
from tests.faults.history import (
    CONNECTION_ERROR,
    OUTCOME_UNKNOWN_ERROR,
    SHUTDOWN_ERROR,
    TABLE_CHANGED_ERROR,
    Kind,
    Operation,
    Outcome,
    Violation,
)

PROMISED_OUTAGE_SECONDS = 10
# An older refusal can belong to an earlier outage.
SUSPICION_SECONDS = 0.5
DISCONNECTION_ERRORS = (CONNECTION_ERROR, SHUTDOWN_ERROR)
LOCKED_ROW_MESSAGE = "a row belongs to a prepared transaction"
LOST_COMMIT_CHECK = "row locked by a lost commit"
DEADLOCK_KINDS = (Kind.TRANSFER, Kind.ORDER, Kind.POSTING)


@dataclass
class Expectation:
    """What a fault may do to the clients.

    Statements may get error 1213 if they need one of `affected_keys`, or run on one of
    `affected_aggregators`. Only the latter may lose their connections.
    """

    affected_keys: Collection[int] = ()
    affected_aggregators: Collection[str] = ()
    allows_unknown_outcomes: bool = False
    # See find_locked_keys. This needs a pair that is out of service, and a failed aggregator.
    allows_locked_rows: bool = False
    # Errors for which is_blocked_by_lost_commit holds are violations of LOST_COMMIT_CHECK.
    lost_commit_decision_time: float | None = None
    # With a global index, an insert needs a partition that the client does not know. A table that
    # is newer than a REPEATABLE READ snapshot gives error 1412.
    has_schema_changes: bool = False
    # (start, end, aggregators): these reach only a demoted primary, so nothing may succeed.
    fenced_intervals: list[tuple[float, float, Collection[str]]] = field(default_factory=list)


def is_deadlock(operation: Operation) -> bool:
    return operation.error_code == RETRYABLE_ERROR and "deadlock" in operation.error_message.lower()


def find_locked_keys(operations: Sequence[Operation], expected: Expectation) -> set[int]:
    """Returns the keys of the commits that lost both their aggregator and a partition."""
    return {
        key
        for operation in operations
        if operation.outcome == Outcome.UNKNOWN
        and operation.aggregator in expected.affected_aggregators
        and any(key in expected.affected_keys for key in operation.keys)
        for key in operation.keys
    }


def is_blocked_by_lost_commit(
    operation: Operation, operations: Sequence[Operation], expected: Expectation
) -> bool:
    """Returns whether `operation` met an undecided commit that lost its aggregator and a pair."""
    return (
        expected.lost_commit_decision_time is not None
        and operation.start < expected.lost_commit_decision_time
        and operation.error_message.startswith(LOCKED_ROW_MESSAGE)
        and any(
            commit.outcome == Outcome.UNKNOWN
            and commit.error_code in DISCONNECTION_ERRORS
            and commit.aggregator in expected.affected_aggregators
            and commit.start <= operation.end
            and any(key in expected.affected_keys for key in commit.keys)
            and any(key in operation.keys for key in commit.keys)
            for commit in operations
        )
    )


def check_errors(operations: Sequence[Operation], expected: Expectation) -> Iterator[Violation]:
    """Every error is one that the fault explains."""
    affected_keys = set(expected.affected_keys)
    if expected.allows_locked_rows:
        affected_keys |= find_locked_keys(operations, expected)
    for operation in operations:
        may_deadlock = operation.kind in DEADLOCK_KINDS
        if not operation.error_code or (may_deadlock and is_deadlock(operation)):
            continue
        is_aggregator_affected = operation.aggregator in expected.affected_aggregators
        if operation.error_code == RETRYABLE_ERROR:
            needs_any_partition = not operation.keys or (
                operation.kind == Kind.INSERT and expected.has_schema_changes
            )
            if not (
                is_aggregator_affected
                or (needs_any_partition and expected.affected_keys)
                or affected_keys.intersection(operation.keys)
            ):
                is_blocked = is_blocked_by_lost_commit(operation, operations, expected)
                check = LOST_COMMIT_CHECK if is_blocked else "error on another partition"
                yield Violation(check, str(operation), is_safety=False)
        elif operation.error_code == OUTCOME_UNKNOWN_ERROR:
            if not expected.allows_unknown_outcomes:
                yield Violation("unknown outcome", str(operation))
        elif operation.error_code == TABLE_CHANGED_ERROR:
            if not (operation.is_repeatable_read and expected.has_schema_changes):
                yield Violation("unexpected error", str(operation))
        elif operation.error_code not in DISCONNECTION_ERRORS or not is_aggregator_affected:
            yield Violation("unexpected error", str(operation))


def check_fencing(operations: Sequence[Operation], expected: Expectation) -> Iterator[Violation]:
    """A demoted primary acknowledges no write and answers no read."""
    for start, end, aggregators in expected.fenced_intervals:
        for operation in operations:
            if (
                operation.outcome == Outcome.OK
                and operation.aggregator in aggregators
                and start < operation.start
                and operation.end < end
            ):
                yield Violation("answer from a demoted primary", str(operation))


def measure_outage(
    operations: Sequence[Operation], keys: Collection[int], start: float, end: float
) -> float:
    """Returns the longest time from `start` to `end` without a read or a write of one of `keys`."""
    successes = {(key, kind): [start, end] for key in keys for kind in (Kind.APPEND, Kind.READ)}
    for operation in operations:
        if operation.outcome == Outcome.OK and start < operation.start and operation.end < end:
            for key in operation.keys:
                successes.get((key, operation.kind), []).append(operation.end)
    return max(
        later - earlier
        for times in successes.values()
        for earlier, later in itertools.pairwise(sorted(times))
    )


def check_outage(outage_seconds: float) -> Iterator[Violation]:
    if outage_seconds > PROMISED_OUTAGE_SECONDS:
        yield Violation(
            "outage", f"{outage_seconds:.2f} s, expected {PROMISED_OUTAGE_SECONDS} s at most"
        )


def measure_refusals(operations: Sequence[Operation], keys: Collection[int]) -> list[float]:
    """Returns the sorted latencies of new statements on `keys` that needed a suspected leaf.

    That is a statement whose aggregator's last answer on the same key was a recent refusal.
    """
    histories = defaultdict(list)
    for operation in sorted(operations, key=lambda operation: operation.end):
        if len(operation.keys) == 1 and operation.keys[0] in keys:
            histories[operation.aggregator, operation.keys[0]].append(operation)
    latencies = []
    for history in histories.values():
        ends = [operation.end for operation in history]
        for operation in history:
            index = bisect.bisect_right(ends, operation.start) - 1
            is_recent = index >= 0 and operation.start - ends[index] <= SUSPICION_SECONDS
            if is_recent and history[index].error_code == RETRYABLE_ERROR:
                latencies.append(operation.end - operation.start)
    return sorted(latencies)


def measure_longest_wait(
    operations: Sequence[Operation], excluded_aggregators: Collection[str], start: float
) -> float:
    """Returns the longest time after `start` for which one operation was in progress."""
    return max(
        operation.end - max(operation.start, start)
        for operation in operations
        if operation.aggregator not in excluded_aggregators
    )
