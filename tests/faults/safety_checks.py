"""Checks that hold for every history, whatever the faults were."""

from __future__ import annotations

import bisect
import graphlib
import itertools
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

from tests.faults.history import (
    FinalState,
    Kind,
    Operation,
    Outcome,
    Violation,
    split_write_ids,
)

LIST_WRITES = (Kind.APPEND, Kind.TRANSFER)


def check_safety(operations: Sequence[Operation], final: FinalState) -> Iterator[Violation]:
    checks = (check_writes, check_read_values, check_linearizability, check_snapshots)
    violations = [violation for check in checks for violation in check(operations, final)]
    # Most of those are cycles too, and have a more precise report.
    yield from violations or check_commit_order(operations, final)
    yield from check_totals(operations, final)
    for serial, count in Counter(final.payment_serials).items():
        if count > 1:
            yield Violation("duplicate AUTO_INCREMENT value", f"{serial} in {count} payments")


def index_writes(final: FinalState) -> dict[tuple[int, str], int]:
    """Maps (key, write id) to the length of the key's list just after that write."""
    return {
        (key, write_id): length
        for key, write_ids in final.lists.items()
        for length, write_id in enumerate(split_write_ids(write_ids), start=1)
    }


def check_writes(operations: Sequence[Operation], final: FinalState) -> Iterator[Violation]:
    """An acknowledged write is applied once, a refused one never, and an unknown one atomically."""
    counts: Counter[tuple[int | None, str]] = Counter(
        (key, write_id)
        for key, write_ids in final.lists.items()
        for write_id in split_write_ids(write_ids)
    )
    counts.update((None, payment_id) for payment_id in final.payment_ids)
    for operation in operations:
        if operation.kind not in (*LIST_WRITES, Kind.INSERT):
            continue
        keys = (None,) if operation.kind == Kind.INSERT else operation.keys
        applied_counts = [counts.pop((key, operation.write_id), 0) for key in keys]
        yield from check_applied_counts(operation, applied_counts)
    for key, write_id in counts:
        yield Violation("write from no client", f"{write_id} in account {key}")


def check_applied_counts(write: Operation, applied_counts: Sequence[int]) -> Iterator[Violation]:
    """`applied_counts` has the number of times that `write` is in each of its rows."""
    detail = f"applied {applied_counts} times: {write}"
    if max(applied_counts) > 1:
        yield Violation("duplicate write", detail)
    elif min(applied_counts) != max(applied_counts):
        yield Violation("partial transfer", detail)
    elif write.outcome == Outcome.OK and not applied_counts[0]:
        yield Violation("lost write", detail)
    elif write.outcome == Outcome.NOT_APPLIED and applied_counts[0]:
        yield Violation("refused write applied", detail)


def check_read_values(operations: Sequence[Operation], final: FinalState) -> Iterator[Violation]:
    """A read returns each requested row, with a prefix of the row's final list."""
    prefix_checksums = {
        key: list(
            itertools.accumulate(
                split_write_ids(write_ids),
                lambda checksum, write_id: zlib.crc32(write_id.encode(), checksum),
                initial=0,
            )
        )
        for key, write_ids in final.lists.items()
    }
    for operation in operations:
        if operation.kind != Kind.READ or operation.outcome != Outcome.OK:
            continue
        if sorted(seen.key for seen in operation.observations) != sorted(operation.keys):
            yield Violation("partial read", str(operation))
        for seen in operation.observations:
            checksums = prefix_checksums.get(seen.key, [])
            if seen.write_count >= len(checksums) or checksums[seen.write_count] != seen.checksum:
                yield Violation("read of a rolled-back value", f"account {seen.key}: {operation}")


def check_linearizability(
    operations: Sequence[Operation], final: FinalState
) -> Iterator[Violation]:
    """No operation on a key ends before the start of one that precedes it in the key's order.

    The final list fixes the only possible order: write n, the reads of n writes, write n + 1.
    """
    lengths = index_writes(final)
    ranked: dict[int, list[tuple[int, Operation]]] = defaultdict(list)
    for operation in operations:
        if operation.kind in LIST_WRITES:
            for key in operation.keys:
                if length := lengths.get((key, operation.write_id)):
                    ranked[key].append((2 * length, operation))
        for seen in operation.observations:
            ranked[seen.key].append((2 * seen.write_count + 1, operation))
    for key, entries in ranked.items():
        # Reads of equal rank are sorted by their start, so that they never conflict.
        entries.sort(key=lambda entry: (entry[0], entry[1].start))
        last_started = entries[0][1]
        for _, operation in entries:
            end = operation.end if operation.outcome == Outcome.OK else math.inf
            if end < last_started.start:
                check = "stale read" if last_started.kind == Kind.READ else "write out of order"
                yield Violation(check, f"account {key}: {last_started} started after {operation}")
            if operation.start > last_started.start:
                last_started = operation


def check_snapshots(operations: Sequence[Operation], final: FinalState) -> Iterator[Violation]:
    """A read of several accounts sees each transfer between them in both or in neither."""
    lengths = index_writes(final)
    transfers: dict[tuple[int, ...], list[tuple[int, ...]]] = defaultdict(list)
    for operation in operations:
        if operation.kind == Kind.TRANSFER:
            keys = tuple(sorted(operation.keys))
            positions = tuple(lengths.get((key, operation.write_id), 0) for key in keys)
            if all(positions):
                transfers[keys].append(positions)
    for operation in operations:
        counts = {seen.key: seen.write_count for seen in operation.observations}
        for first, second in itertools.combinations(sorted(counts), 2):
            if any(
                (first_position <= counts[first]) != (second_position <= counts[second])
                for first_position, second_position in transfers.get((first, second), ())
            ):
                yield Violation("half of a transfer read", f"{first} and {second}: {operation}")


def check_commit_order(operations: Sequence[Operation], final: FinalState) -> Iterator[Violation]:
    """One order of all writes explains every read of several accounts and agrees with real time."""
    lists = {key: split_write_ids(write_ids) for key, write_ids in final.lists.items()}
    writes = {op.write_id: op for op in operations if op.kind in LIST_WRITES}
    # A node is a write id, the index of a read, or a time.
    predecessors: dict[str | int | tuple[float], list[Any]] = defaultdict(list)
    for write_ids in lists.values():
        for earlier, later in itertools.pairwise(write_ids):
            predecessors[later].append(earlier)
    for index, operation in enumerate(operations):
        for seen in operation.observations if len(operation.observations) > 1 else ():
            write_ids = lists[seen.key]
            if seen.write_count > 0:
                predecessors[index].append(write_ids[seen.write_count - 1])
            if seen.write_count < len(write_ids):
                predecessors[write_ids[seen.write_count]].append(index)

    def describe_cycle() -> str:
        try:
            graphlib.TopologicalSorter(predecessors).prepare()
        except graphlib.CycleError as error:
            nodes = [node for node in error.args[1] if not isinstance(node, tuple)]
            return " before ".join(
                str(operations[node] if isinstance(node, int) else writes[node]) for node in nodes
            )
        return ""

    if cycle := describe_cycle():
        yield Violation("long fork", cycle)
        return
    acknowledged = [write for write in writes.values() if write.outcome == Outcome.OK]
    end_times = sorted({(write.end,) for write in acknowledged})
    for earlier_time, later_time in itertools.pairwise(end_times):
        predecessors[later_time].append(earlier_time)
    for write in acknowledged:
        predecessors[(write.end,)].append(write.write_id)
        if earlier_count := bisect.bisect_left(end_times, (write.start,)):
            predecessors[write.write_id].append(end_times[earlier_count - 1])
    if cycle := describe_cycle():
        yield Violation("commits out of real-time order", cycle)


def check_totals(operations: Sequence[Operation], final: FinalState) -> Iterator[Violation]:
    """A fan-out has all rows, a balance of 0, and every write acknowledged before its start."""
    lengths = index_writes(final)
    applied = [
        operation
        for operation in operations
        if operation.kind in LIST_WRITES
        for key in operation.keys
        if (key, operation.write_id) in lengths
    ]
    starts = sorted(write.start for write in applied)
    acknowledgements = sorted(write.end for write in applied if write.outcome == Outcome.OK)
    for operation in operations:
        if operation.kind != Kind.TOTAL or (total := operation.total) is None:
            continue
        minimum = bisect.bisect_left(acknowledgements, operation.start)
        maximum = bisect.bisect_right(starts, operation.end)
        if total.row_count != len(final.lists):
            yield Violation("partial fan-out", f"expected {len(final.lists)} rows: {operation}")
        elif total.balance != 0:
            yield Violation("inconsistent fan-out", f"expected a balance of 0: {operation}")
        elif not minimum <= total.write_count <= maximum:
            yield Violation("stale fan-out", f"expected {minimum} to {maximum} writes: {operation}")
