"""Conversions in which MySQL 8.4 loses or misreads a value, and Twinleaf keeps it."""

import pytest

from tests.differential.binary_protocol import Parameter
from tests.differential.outcome import connect, execute

SETUP = [
    "CREATE DATABASE conversion_accuracy",
    "USE conversion_accuracy",
    "CREATE TABLE t (y YEAR, n TINYINT, document BLOB CHECK (JSON_VALID(document)))",
    "INSERT IGNORE INTO t VALUES (2024, 1, NULL), (2024, 1, '[]')",
]


def evaluate_expression(port, expression, number):
    with connect(port) as connection:
        for statement in SETUP:
            assert not execute(connection, statement).error
        parameters = [Parameter("LONG", number)] * expression.count("?")
        outcome = execute(connection, f"SELECT {expression} FROM t", parameters)
        assert not execute(connection, "DROP DATABASE conversion_accuracy").error
    assert not outcome.error
    return outcome.rows[0][0]


@pytest.mark.parametrize(
    ("expression", "number", "answers"),
    [
        ("CAST(IFNULL(?, ?) AS TIME)", "-100", (None, b"-00:01:00.000000")),
        ("CAST(IFNULL(?, ?) AS TIME)", "101112", (b"00:00:00.000000", b"10:11:12.000000")),
        ("IF(?, y, n)", "1", (b"-24", b"2024")),
        ("JSON_ARRAY(STRCMP(?, '2'))", "1", (b"[true]", b"[-1]")),
        ("COUNT(document) + ?", "0", (b"0", b"1")),
    ],
)
def test_only_mysql_loses_the_value(expression, number, answers, mysql_port, cluster):
    ports = (mysql_port, cluster.mysql_ports[0])
    assert tuple(evaluate_expression(port, expression, number) for port in ports) == answers


def test_only_mysql_declares_a_text_as_decimal(mysql_port, cluster):
    """A driver that trusts MySQL's type fails to decode the value."""
    for port, expected_type in [(mysql_port, "decimal"), (cluster.mysql_ports[0], "text")]:
        with connect(port) as connection:
            outcome = execute(connection, "SELECT NULLIF(?, 1.5)", [Parameter("STRING", "abc")])
        assert list(outcome.rows) == [(b"abc",)]
        assert outcome.types[0].startswith(expected_type)
