"""Each check accepts a correct history and detects a history that breaks its promise."""

from dataclasses import replace

import pytest

from tests.faults.availability_checks import (
    LOCKED_ROW_MESSAGE,
    LOST_COMMIT_CHECK,
    Expectation,
    check_errors,
    check_fencing,
    check_outage,
    measure_longest_wait,
    measure_outage,
    measure_refusals,
)
from tests.faults.history import (
    CONNECTION_ERROR,
    FinalState,
    Kind,
    Observation,
    Operation,
    Outcome,
    Total,
)
from tests.faults.safety_checks import check_safety

A, B, C = "0000000a", "0000000b", "0000000c"


def make_write(write_id, start, end, keys=(0,), **fields):
    kind = Kind.APPEND if len(keys) == 1 else Kind.TRANSFER
    return Operation(kind, keys, "aggregator-0", start, end, write_id=write_id, **fields)


def make_read(lists, start, end):
    observations = tuple(Observation.from_list(key, ids) for key, ids in lists.items())
    return Operation(Kind.READ, tuple(lists), "aggregator-1", start, end, observations=observations)


def make_total(row_count, balance, write_count, start, end):
    total = Total(row_count, balance, write_count)
    return Operation(Kind.TOTAL, (), "aggregator-1", start, end, total=total)


def make_error(code, start=0, end=1, kind=Kind.APPEND, keys=(0,), message="failover"):
    return Operation(kind, keys, "aggregator-0", start, end, Outcome.NOT_APPLIED, "", code, message)


def get_names(violations):
    return [violation.check for violation in violations]


WRITE = make_write(A, 1, 2)
INSERT = replace(WRITE, kind=Kind.INSERT)
TRANSFER = make_write(A, 1, 9, keys=(0, 1))
REFUSED = make_write(A, 1, 2, outcome=Outcome.NOT_APPLIED)
UNKNOWN = make_write(A, 1, 2, outcome=Outcome.UNKNOWN)


@pytest.mark.parametrize(
    ("operations", "final"),
    [
        ([WRITE, make_read({0: ""}, 1.5, 3), make_read({0: A}, 1.6, 1.7)], FinalState({0: A})),
        ([WRITE, make_read({0: A}, 3, 4), make_read({0: A}, 5, 6)], FinalState({0: A})),
        ([WRITE, make_write(B, 1.5, 3)], FinalState({0: B + A})),
        ([REFUSED], FinalState({0: ""})),
        ([UNKNOWN], FinalState({0: ""})),
        ([UNKNOWN, make_read({0: ""}, 3, 4), make_read({0: A}, 5, 6)], FinalState({0: A})),
        ([INSERT], FinalState({0: ""}, [A])),
        (
            [TRANSFER, make_read({0: "", 1: ""}, 2, 3), make_read({0: A, 1: A}, 4, 5)],
            FinalState({0: A, 1: A}),
        ),
        (
            [TRANSFER, make_total(2, 0, 0, 2, 3), make_total(2, 0, 2, 4, 5)],
            FinalState({0: A, 1: A}),
        ),
    ],
)
def test_correct_history_is_accepted(operations, final):
    assert not get_names(check_safety(operations, final))


@pytest.mark.parametrize(
    ("check", "operations", "final"),
    [
        ("lost write", [WRITE], FinalState({0: ""})),
        ("lost write", [INSERT], FinalState({0: ""})),
        ("duplicate write", [WRITE], FinalState({0: A + A})),
        ("duplicate write", [UNKNOWN], FinalState({0: A + A})),
        ("duplicate write", [INSERT], FinalState({0: ""}, [A, A])),
        ("refused write applied", [REFUSED], FinalState({0: A})),
        ("write from no client", [WRITE], FinalState({0: A, 1: A})),
        ("partial transfer", [TRANSFER], FinalState({0: A, 1: ""})),
        (
            "partial transfer",
            [replace(TRANSFER, outcome=Outcome.UNKNOWN)],
            FinalState({0: "", 1: A}),
        ),
        ("read of a rolled-back value", [REFUSED, make_read({0: A}, 1, 2)], FinalState({0: ""})),
        ("read of a rolled-back value", [WRITE, make_read({0: C}, 1, 2)], FinalState({0: A})),
        ("partial read", [replace(make_read({0: ""}, 1, 2), keys=(0, 1))], FinalState({0: ""})),
        ("stale read", [WRITE, make_read({0: ""}, 3, 4)], FinalState({0: A})),
        (
            "stale read",
            [UNKNOWN, make_read({0: A}, 3, 4), make_read({0: ""}, 5, 6)],
            FinalState({0: A}),
        ),
        ("write out of order", [WRITE, make_write(B, 3, 4)], FinalState({0: B + A})),
        ("write out of order", [WRITE, make_read({0: A}, 0, 0.5)], FinalState({0: A})),
        (
            "half of a transfer read",
            [TRANSFER, make_read({0: A, 1: ""}, 2, 3)],
            FinalState({0: A, 1: A}),
        ),
        (
            "long fork",
            [
                make_write(A, 1, 9),
                make_write(B, 1, 9, keys=(1,)),
                make_read({0: A, 1: ""}, 2, 8),
                make_read({0: "", 1: B}, 2, 8),
            ],
            FinalState({0: A, 1: B}),
        ),
        (
            "commits out of real-time order",
            [WRITE, make_write(B, 3, 4, keys=(1,)), make_read({0: "", 1: B}, 0, 5)],
            FinalState({0: A, 1: B}),
        ),
        ("duplicate AUTO_INCREMENT value", [], FinalState({}, [], [7, 7])),
        ("partial fan-out", [make_total(1, 0, 0, 1, 2)], FinalState({0: "", 1: ""})),
        ("inconsistent fan-out", [make_total(1, 5, 0, 1, 2)], FinalState({0: ""})),
        ("stale fan-out", [WRITE, make_total(1, 0, 0, 3, 4)], FinalState({0: A})),
        ("stale fan-out", [REFUSED, make_total(1, 0, 1, 1, 2)], FinalState({0: ""})),
    ],
)
def test_broken_history_is_detected(check, operations, final):
    assert get_names(check_safety(operations, final)) == [check]


@pytest.mark.parametrize(
    ("operation", "expected", "checks"),
    [
        (make_error(1213), Expectation({0}), []),
        (make_error(1213), Expectation({1}), ["error on another partition"]),
        (make_error(1213), Expectation({1}, ["aggregator-0"]), []),
        (make_error(1213, kind=Kind.TOTAL, keys=()), Expectation({1}), []),
        (make_error(1213, kind=Kind.TOTAL, keys=()), Expectation(), ["error on another partition"]),
        (make_error(1213, kind=Kind.TRANSFER, message="Deadlock found"), Expectation(), []),
        (make_error(1180), Expectation({0}, ["aggregator-0"]), ["unknown outcome"]),
        (make_error(1180), Expectation({0}, allows_unknown_outcomes=True), []),
        (make_error(2013), Expectation({0}), ["unexpected error"]),
        (make_error(2013), Expectation((), ["aggregator-0"]), []),
        (make_error(1412), Expectation(has_schema_changes=True), ["unexpected error"]),
        (
            replace(make_error(1412), is_repeatable_read=True),
            Expectation(has_schema_changes=True),
            [],
        ),
        (make_error(1062), Expectation({0}, ["aggregator-0"]), ["unexpected error"]),
    ],
)
def test_only_errors_that_the_fault_explains_are_accepted(operation, expected, checks):
    assert get_names(check_errors([operation], expected)) == checks


@pytest.mark.parametrize(
    ("outcome", "checks"), [(Outcome.UNKNOWN, []), (Outcome.OK, ["error on another partition"])]
)
def test_only_a_commit_in_doubt_explains_a_locked_row(outcome, checks):
    transfer = make_write(A, 0, 1, keys=(0, 1), outcome=outcome)
    refusal = replace(make_error(1213), aggregator="aggregator-1")
    expected = Expectation({1}, ["aggregator-0"], allows_locked_rows=True)
    assert get_names(check_errors([transfer, refusal], expected)) == checks


@pytest.mark.parametrize(
    ("commit_changes", "refusal_changes", "is_explained"),
    [
        ({}, {}, True),
        ({"error_code": 1180}, {}, False),
        ({"keys": (0, 2)}, {}, False),
        ({"keys": (1, 2)}, {}, False),
        ({}, {"error_message": "the leaf is overloaded"}, False),
        ({}, {"start": 0, "end": 1}, False),
        ({}, {"start": 9, "end": 10}, False),
    ],
)
def test_lost_commit_explains_only_its_locked_rows_until_its_decision(
    commit_changes, refusal_changes, is_explained
):
    commit = make_write(A, 2, 3, keys=(0, 1), outcome=Outcome.UNKNOWN, error_code=CONNECTION_ERROR)
    refusal = replace(make_read({0: ""}, 3, 8), error_code=1213, error_message=LOCKED_ROW_MESSAGE)
    operations = [replace(commit, **commit_changes), replace(refusal, **refusal_changes)]
    expected = Expectation(
        {1}, ["aggregator-0"], allows_unknown_outcomes=True, lost_commit_decision_time=8.5
    )
    checks = get_names(check_errors(operations, expected))
    assert checks == [LOST_COMMIT_CHECK if is_explained else "error on another partition"]


def test_answer_from_a_demoted_primary_is_detected():
    expected = Expectation(fenced_intervals=[(0.5, 3, ["aggregator-0"])])
    accepted = [REFUSED, make_write(B, 1, 4), make_write(C, 0, 1), make_read({0: ""}, 1, 2)]
    assert not get_names(check_fencing(accepted, expected))
    assert get_names(check_fencing([WRITE], expected)) == ["answer from a demoted primary"]


def test_outage_is_the_longest_time_without_a_read_or_without_a_write():
    reads = [make_read({0: ""}, second, second + 0.5) for second in range(14)]
    outage_seconds = measure_outage([*reads, WRITE, make_write(B, 3, 13), REFUSED], [0], 0, 14)
    assert outage_seconds == 11
    assert get_names(check_outage(outage_seconds)) == ["outage"]
    assert not get_names(check_outage(2))
    assert measure_outage(reads, [0], 0, 14) == 14


def test_refusal_latency_counts_statements_that_start_after_the_first_refusal():
    operations = [make_error(1213, 0, 1), make_error(1213, 1.5, 2), make_write(A, 2, 3)]
    assert measure_refusals([*operations, make_write(B, 3.25, 9)], [0]) == [0.5, 1]
    assert not measure_refusals([make_error(1213, 0, 1), make_write(A, 2, 9)], [0])


def test_lock_wait_counts_from_the_fault_on_healthy_aggregators():
    operations = [make_write(A, 0, 4), make_read({0: ""}, 1, 9)]
    assert measure_longest_wait(operations, ["aggregator-1"], start=1) == 3
