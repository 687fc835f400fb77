"""Expressions whose operands have unrelated types, compared with MySQL 8.4."""

import pytest

from tests.differential.binary_protocol import Parameter
from tests.differential.outcome import connect, execute
from tests.known_bugs import assert_known_bug_fixed, known_bug

INVALID_JSON_TYPE_ERROR = 3146
SETUP = [
    "CREATE DATABASE mixed_operand_types",
    "USE mixed_operand_types",
    "CREATE TABLE t (n INT, price DECIMAL(10, 2), clock TIME, y YEAR, name TEXT, day DATE)",
    "INSERT INTO t VALUES (7, 2.5, '01:02:03', 2155, 'ab', '2023-12-31')",
]


def evaluate_expression(port, expression, parameter):
    """Returns the value or the error number. `parameter` is a wire type and a text."""
    with connect(port) as connection:
        for statement in SETUP:
            assert not execute(connection, statement).error
        parameters = [Parameter(*parameter)] if parameter else []
        outcome = execute(connection, f"SELECT {expression} FROM t", parameters)
        assert not execute(connection, "DROP DATABASE mixed_operand_types").error
    return outcome.error or outcome.rows[0][0]


@pytest.mark.parametrize(
    ("expression", "parameter", "expected"),
    [
        (r"_binary'a\0' IN (_binary'a', n, TIME'-01:30:00')", None, b"0"),
        ("_binary'A' IN (_binary'a', clock)", None, b"0"),
        ("JSON_ARRAY(GREATEST(2.5, price), GREATEST(price, 2.5))", None, b"[2.50, 2.5]"),
        ("CASE name WHEN clock THEN 1 WHEN ? THEN 2 ELSE 3 END", ("STRING", "ab"), b"2"),
        ("IF(n = 0, n, ?) + INTERVAL 1 DAY", ("STRING", "1971-06-15"), b"1971-06-16"),
        ("? < y", ("DATE", "2021-01-03"), b"1"),
        ("? > y", ("DATE", "2155-01-01"), b"1"),
        ("CASE n WHEN 0 THEN clock WHEN 7 THEN ? ELSE name END", ("TIME", "1:0:0"), b"01:00:00"),
        (
            "CASE n WHEN 0 THEN clock WHEN 7 THEN ? ELSE name END",
            ("TIME", "1:0:0.5"),
            b"01:00:00.500000",
        ),
        ("COALESCE(?, name)", ("TIME", "1:0:0"), b"01:00:00.000000"),
        ("day >= REVERSE(?)", ("STRING", "a "), b"1"),
    ],
)
def test_mixed_operand_types_get_the_answer_of_mysql(
    expression, parameter, expected, mysql_port, cluster
):
    for port in (mysql_port, cluster.mysql_ports[0]):
        assert evaluate_expression(port, expression, parameter) == expected


@pytest.mark.parametrize(
    ("expression", "parameter", "answers"),
    [
        # MySQL drops the sign of a parameter that it has typed as a TIME.
        ("CASE price WHEN ? THEN 1 WHEN clock THEN 2 ELSE 3 END", ("STRING", "-2.5"), (b"1", b"3")),
        # MySQL contradicts the comparisons that define BETWEEN.
        ("(clock BETWEEN 100 AND 'Z') = (clock >= 100 AND clock <= 'Z')", None, (b"0", b"1")),
    ],
)
def test_documented_differences_have_both_answers(
    expression, parameter, answers, mysql_port, cluster
):
    ports = (mysql_port, cluster.mysql_ports[0])
    assert tuple(evaluate_expression(port, expression, parameter) for port in ports) == answers


@known_bug("journal/bugs/open/unused-operand-causes-error.md")
def test_operand_that_the_result_does_not_need_causes_no_error(mysql_port, cluster):
    expression = "MAKE_SET(2, JSON_TYPE(n), 'a')"
    assert evaluate_expression(mysql_port, expression, None) == b"a"
    answer = evaluate_expression(cluster.mysql_ports[0], expression, None)
    assert answer in (b"a", INVALID_JSON_TYPE_ERROR)
    assert_known_bug_fixed(answer == b"a", f"{expression} gets error {answer}")
