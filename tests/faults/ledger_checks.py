"""Checks of the ledger's history against its final tables."""

from __future__ import annotations

import bisect
import itertools
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

from tests.faults.history import Kind, Operation, Outcome, Violation
from tests.faults.safety_checks import check_applied_counts


class RunningSum:
    """The sum of (time, amount) events up to a time."""

    def __init__(self, events: Iterable[tuple[float, int]]):
        ordered = sorted(events)
        self._times = [event_time for event_time, _ in ordered]
        self._sums = list(itertools.accumulate((amount for _, amount in ordered), initial=0))

    def get_sum(self, end: float) -> int:
        return self._sums[bisect.bisect_right(self._times, end)]


class Bounds:
    """The values that a counter can have had, from the (write, change) pairs that were applied."""

    def __init__(self, changes: Sequence[tuple[Operation, int]]):
        acknowledged = [(write, change) for write, change in changes if write.outcome == Outcome.OK]
        self._started_gains = RunningSum((w.start, c) for w, c in changes if c > 0)
        self._started_losses = RunningSum((w.start, c) for w, c in changes if c < 0)
        self._certain_gains = RunningSum((w.end, c) for w, c in acknowledged if c > 0)
        self._certain_losses = RunningSum((w.end, c) for w, c in acknowledged if c < 0)

    def get_range(self, start: float, end: float) -> tuple[int, int]:
        """Returns a lower and an upper bound of every value between `start` and `end`."""
        return (
            self._certain_gains.get_sum(start) + self._started_losses.get_sum(end),
            self._started_gains.get_sum(end) + self._certain_losses.get_sum(start),
        )


def check_entries(
    operations: Sequence[Operation], entries: Collection[tuple[int, str]]
) -> Iterator[Violation]:
    """`entries` has the account and the write id of each row that a client inserted."""
    counts = Counter(entries)
    for operation in operations:
        if operation.write_id:
            accounts = operation.keys[1:] if operation.kind == Kind.ORDER else operation.keys
            applied_counts = [counts.pop((key, operation.write_id), 0) for key in accounts]
            yield from check_applied_counts(operation, applied_counts)
    for account, write_id in counts:
        yield Violation("write from no client", f"{write_id} in account {account}")


def check_stock(
    operations: Sequence[Operation], applied_ids: Collection[str], quantities: Mapping[int, int]
) -> Iterator[Violation]:
    """Each item's stock starts at 0, stays at or above it, and changes with its entries."""
    for item, final_quantity in quantities.items():
        history = [operation for operation in operations if operation.keys[0] == item]
        changes = [(order, -order.amount) for order in history if order.write_id in applied_ids]
        if final_quantity != (expected := sum(change for _, change in changes)):
            yield Violation("wrong counter", f"item {item}: {final_quantity}, expected {expected}")
        bounds = Bounds(changes)
        for operation in history:
            minimum, maximum = bounds.get_range(operation.start, operation.end)
            detail = f"the stock was {minimum} to {maximum}: {operation}"
            if bounds.get_range(operation.end, operation.end)[1] < 0:
                yield Violation("stock oversold", detail)
            if operation.is_sold_out and minimum >= operation.amount:
                yield Violation("stock refused", detail)
            if operation.stock is None:
                continue
            quantity, entry_sum = operation.stock
            # An order that reads the stock has subtracted its amount, but has no entry yet.
            if quantity < 0 or quantity + operation.amount + entry_sum != 0:
                yield Violation("counter differs from its entries", detail)
            elif not minimum <= -entry_sum <= maximum:
                yield Violation("stale counter", detail)


def check_scans(
    operations: Sequence[Operation], applied_ids: Collection[str], initial_counts: Mapping[int, int]
) -> Iterator[Violation]:
    """A scan has every initial entry, only whole postings, and those acknowledged before it.

    A posting's accounts must be all inside or all outside a scan's accounts.
    """
    postings = [operation for operation in operations if operation.write_id in applied_ids]
    bounds: dict[tuple[int, ...], Bounds] = {}
    for scan in operations:
        if (total := scan.total) is None:
            continue
        accounts = scan.keys or initial_counts.keys()
        if scan.keys not in bounds:
            inside = [posting for posting in postings if posting.keys[0] in accounts]
            bounds[scan.keys] = Bounds([(posting, len(posting.keys)) for posting in inside])
        minimum, maximum = bounds[scan.keys].get_range(scan.start, scan.end)
        if total.row_count != (row_count := sum(initial_counts[key] for key in accounts)):
            yield Violation("partial scan", f"expected {row_count} initial entries: {scan}")
        elif total.balance != 0:
            yield Violation("inconsistent scan", f"expected a sum of 0: {scan}")
        elif not minimum <= total.write_count <= maximum:
            yield Violation("stale scan", f"expected {minimum} to {maximum} new entries: {scan}")
