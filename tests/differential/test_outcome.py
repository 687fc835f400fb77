"""Shows that the comparison of outcomes detects each kind of difference."""

import pytest

from tests.differential.outcome import Outcome, Statement, find_difference

EXPECTED = Outcome(types=["integer", "text"], rows=[(b"1", b"a"), (b"2", None)])


@pytest.mark.parametrize(
    "actual",
    [
        Outcome(error=1064),
        Outcome(types=EXPECTED.types, rows=EXPECTED.rows[:1]),
        Outcome(types=EXPECTED.types, rows=[(b"1", b"A"), (b"2", None)]),
        Outcome(types=EXPECTED.types, rows=[(b"1", b"a"), (b"2", b"")]),
        Outcome(types=["decimal(0)", "text"], rows=EXPECTED.rows),
        Outcome(types=EXPECTED.types, rows=EXPECTED.rows, affected_rows=1),
        Outcome(types=EXPECTED.types, rows=EXPECTED.rows, violates_not_null=True),
    ],
)
def test_reports_a_difference(actual):
    assert find_difference(Statement(""), EXPECTED, actual)


def test_compares_the_order_only_if_the_statement_defines_it():
    reversed_rows = Outcome(types=EXPECTED.types, rows=EXPECTED.rows[::-1])
    assert not find_difference(Statement(""), EXPECTED, reversed_rows)
    assert find_difference(Statement("", is_ordered=True), EXPECTED, reversed_rows)


def test_reports_an_empty_result_in_place_of_an_error():
    assert find_difference(Statement(""), Outcome(error=1525), Outcome())


@pytest.mark.parametrize(("expected", "actual"), [(1267, 1270), (1267, 1271), (1265, 1366)])
def test_reports_a_related_error(expected, actual):
    assert find_difference(Statement(""), Outcome(error=expected), Outcome(error=actual))


def test_folding_ignores_accents_but_not_other_letters():
    def compare(expected, actual):
        outcomes = (Outcome(rows=[(text.encode(),)], types=["text"]) for text in (expected, actual))
        return find_difference(Statement("", folds_text=True), *outcomes)

    assert not compare("É ", "e")
    assert compare("寿司", "寿")
