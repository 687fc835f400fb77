"""Parameters whose wire type or value does not suit their context."""

import pytest
from pymysql.constants import ER

from tests.differential.binary_protocol import Parameter
from tests.differential.outcome import Statement, connect, execute, find_difference

SETUP = [
    "DROP DATABASE IF EXISTS differential_parameters",
    "CREATE DATABASE differential_parameters",
    "USE differential_parameters",
    "CREATE TABLE t (id INT PRIMARY KEY, bits BIT(9), quantity INT UNSIGNED, day DATE, "
    "created DATETIME(3), duration TIME, code VARCHAR(9) COLLATE utf8mb4_bin)",
    "INSERT INTO t VALUES (1, 3, 3, '2024-01-01', '2024-01-01 12:00:00.7', '01:02:03', 'a'), "
    "(2, 4, 4, '2024-02-29', '2024-02-29 00:00:00', '23:00:00', 'a')",
]
TIME = Parameter("TIME", "100:00:01")
DATETIME = Parameter("DATETIME", "2024-01-02 10:00:00")


def run_statement(port, sql, values):
    """Returns the outcome and the table's rows. A string in `values` is sent as text."""
    parameters = [Parameter("STRING", item) if isinstance(item, str) else item for item in values]
    with connect(port) as connection:
        execute(connection, "USE differential_parameters")
        execute(connection, "SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci")
        execute(connection, "BEGIN")
        outcomes = execute(connection, sql, parameters), execute(connection, "SELECT * FROM t")
        execute(connection, "ROLLBACK")
    return outcomes


@pytest.fixture(scope="module")
def ports(mysql_port, cluster):
    server_ports = [mysql_port, cluster.mysql_ports[0]]
    for port in server_ports:
        with connect(port) as connection:
            for sql in SETUP:
                assert not execute(connection, sql).error
    return server_ports


@pytest.mark.parametrize(
    ("sql", "values"),
    [
        ("UPDATE t SET quantity = ?", ["-0.4"]),
        ("UPDATE IGNORE t SET quantity = ?", ["-0.4"]),
        ("UPDATE t SET bits = ?", ["-1"]),
        ("UPDATE IGNORE t SET bits = ?", ["-1"]),
        ("INSERT INTO t (id, bits) VALUES (3, ?)", ["1e40"]),
        ("SELECT id FROM t LIMIT ?", [Parameter("DOUBLE", "0.6")]),
        ("SELECT id FROM t LIMIT 1 OFFSET ?", [Parameter("NEWDECIMAL", "1")]),
        ("SELECT IFNULL(?, NULL), CHAR_LENGTH(IF(1, ?, NULL)), IF(1, ?, NULL) = 'A'", "aéa"),
        ("SELECT MAX(IF(id = 1, ?, ?)) FROM t GROUP BY code", ["10", "9"]),
        ("SELECT NULLIF(?, code) = 'B' FROM t", ["b"]),
        ("SELECT CASE code WHEN id THEN 1 WHEN ? THEN 2 END FROM t", ["z"]),
        ("SELECT CONCAT(ADDTIME(?, '01:00:00'), id) FROM t", [DATETIME]),
        ("SELECT CAST(? AS DATE), CAST(? AS TIME)", [Parameter("TINY", "0"), "2024-02-29"]),
        ("SELECT created - ? FROM t", [Parameter("DOUBLE", "0.5")]),
        ("SELECT UNIX_TIMESTAMP(?), UNIX_TIMESTAMP(created) | 0 FROM t", ["ab"]),
        ("SELECT ? + INTERVAL 1 HOUR", [TIME]),
    ],
)
def test_answer_equals_that_of_mysql(sql, values, ports):
    for expected, actual in zip(*(run_statement(port, sql, values) for port in ports), strict=True):
        assert find_difference(Statement(sql), expected, actual) is None


@pytest.mark.parametrize(
    ("sql", "value"),
    [
        ("SELECT CAST(? AS DATETIME)", TIME),
        ("SELECT DATE(?)", TIME),
        ("SELECT WEEKDAY(?)", TIME),
        ("SELECT EXTRACT(DAY FROM ?)", TIME),
        ("SELECT id FROM t WHERE day > ?", TIME),
        ("SELECT COALESCE(?, duration) FROM t", DATETIME),
        ("SELECT DATEDIFF(day, ?) FROM t", "0000-00-00"),
        ("SELECT LEAST(created, ?) FROM t", "ab"),
        ("SELECT day / ? FROM t", "3.14"),
        ("SELECT duration | ? FROM t", Parameter("TINY", "-1")),
    ],
)
def test_mistyped_parameter_is_refused(sql, value, ports):
    outcome, _ = run_statement(ports[1], sql, [value])
    assert outcome.error == ER.NOT_SUPPORTED_YET
