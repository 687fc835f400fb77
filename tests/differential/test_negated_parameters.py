"""The negation of a parameter that the client sends as an unsigned integer."""

import pytest

from tests.differential.binary_protocol import Parameter
from tests.differential.outcome import connect, execute


@pytest.mark.parametrize(
    ("expression", "value", "expected"),
    [
        ("CAST(7 AS SIGNED) + -?", 9, b"-2"),
        ("CAST(7 AS SIGNED) > -?", 9, b"1"),
        ("LEAST(CAST(7 AS SIGNED), -?)", 2**63, b"-9223372036854775808"),
        ("CAST(7 AS SIGNED) + -?", 2**64 - 1, 1690),
        ("CAST(7 AS UNSIGNED) > -?", 9, 1690),
    ],
)
def test_negation_has_the_signedness_of_its_peer(expression, value, expected, mysql_port, cluster):
    parameters = [Parameter("LONGLONG", str(value), is_unsigned=True)]
    for port in (mysql_port, cluster.mysql_ports[0]):
        with connect(port) as connection:
            outcome = execute(connection, f"SELECT {expression}", parameters)
        assert (outcome.error or outcome.rows[0][0]) == expected
