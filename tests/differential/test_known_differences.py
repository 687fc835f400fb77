"""Expressions with operands of unrelated types, whose answers differ from those of MySQL 8.4."""

import pytest

from tests.differential.outcome import connect, execute
from tests.known_bugs import assert_known_bug_fixed, known_bug


@known_bug("journal/bugs/open/mixed-operand-types.md")
@pytest.mark.parametrize(
    "expression",
    [r"_binary'a\0' IN (_binary'a', n, TIME'-01:30:00')", "MAKE_SET(2, JSON_TYPE(n), 'a')"],
)
def test_mixed_operand_types_get_the_answer_of_mysql(expression, mysql_port, cluster):
    outcomes = []
    for port in (mysql_port, cluster.mysql_ports[0]):
        with connect(port) as connection:
            outcomes.append(execute(connection, f"SELECT {expression} FROM (SELECT 7 n) t"))
    expected, actual = outcomes
    assert not expected.error
    assert_known_bug_fixed(actual.rows == expected.rows, f"expected {expected}, got {actual}")
