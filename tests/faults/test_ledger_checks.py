"""Each check of the ledger accepts a correct history and detects a broken one."""

from dataclasses import replace

import pytest

from tests.faults.history import Kind, Operation, Outcome, Total
from tests.faults.ledger_checks import check_entries, check_scans, check_stock
from tests.faults.test_checks import A, B, get_names

ITEM, ACCOUNT = 0, 1
DELIVERY = Operation(Kind.ORDER, (ITEM, ACCOUNT), "aggregator-0", 1, 2, write_id=A, amount=-5)
ORDER = replace(DELIVERY, start=3, end=4, write_id=B, amount=2)
SOLD_OUT = replace(ORDER, outcome=Outcome.NOT_APPLIED, is_sold_out=True)
POSTING = Operation(Kind.POSTING, (1, 2), "aggregator-0", 1, 2, write_id=A)


def make_audit(quantity, entry_sum, start):
    keys, stock = (ITEM, ACCOUNT), (quantity, entry_sum)
    return Operation(Kind.AUDIT, keys, "aggregator-1", start, start + 0.5, stock=stock)


@pytest.mark.parametrize(
    ("operations", "entries", "checks"),
    [
        ([DELIVERY], [(ACCOUNT, A)], []),
        ([DELIVERY], [], ["lost write"]),
        ([SOLD_OUT], [(ACCOUNT, B)], ["refused write applied"]),
        ([POSTING], [(1, A), (2, A)], []),
        ([replace(POSTING, outcome=Outcome.UNKNOWN)], [(1, A)], ["partial transfer"]),
        ([], [(1, A)], ["write from no client"]),
    ],
)
def test_entries_match_the_replies(operations, entries, checks):
    assert get_names(check_entries(operations, entries)) == checks


@pytest.mark.parametrize(
    ("operations", "final_quantity", "checks"),
    [
        ([ORDER, make_audit(5, -5, 3), make_audit(3, -3, 3)], 3, []),
        ([replace(ORDER, stock=(3, -5))], 3, []),
        ([replace(SOLD_OUT, amount=6)], 5, []),
        ([ORDER], 5, ["wrong counter"]),
        ([replace(ORDER, amount=6)], -1, ["stock oversold"]),
        ([SOLD_OUT], 5, ["stock refused"]),
        ([replace(ORDER, stock=(5, -5))], 3, ["counter differs from its entries"]),
        ([ORDER, make_audit(3, -5, 3)], 3, ["counter differs from its entries"]),
        ([ORDER, make_audit(5, -5, 5)], 3, ["stale counter"]),
    ],
)
def test_stock_follows_the_orders(operations, final_quantity, checks):
    operations = [DELIVERY, *operations]
    applied_ids = {op.write_id for op in operations if op.write_id and op.outcome == Outcome.OK}
    assert get_names(check_stock(operations, applied_ids, {ITEM: final_quantity})) == checks


@pytest.mark.parametrize(
    ("accounts", "total", "checks"),
    [
        ((), Total(30, 0, 2), []),
        ((3,), Total(10, 0, 0), []),
        ((1, 2), Total(19, 0, 2), ["partial scan"]),
        ((1, 2), Total(20, 1, 1), ["inconsistent scan"]),
        ((), Total(30, 0, 0), ["stale scan"]),
    ],
)
def test_scan_is_a_current_snapshot(accounts, total, checks):
    scan = Operation(Kind.SCAN, accounts, "aggregator-1", 3, 4, total=total)
    assert get_names(check_scans([POSTING, scan], {A}, {1: 10, 2: 10, 3: 10})) == checks
