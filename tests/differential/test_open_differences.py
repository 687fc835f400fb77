"""Statements whose results still differ from MySQL's. Each is an open bug."""

import pymysql
import pytest

from tests.cluster.harness import HOST, query
from tests.differential.outcome import connect, execute
from tests.known_bugs import assert_known_bug_fixed, known_bug

COM_RESET_CONNECTION = 0x1F


def make_case(name, mark, *statements):
    return pytest.param(statements, id=name, marks=mark)


# The last statement of each case differs.
CASES = [
    make_case(
        "ssl-version",
        known_bug("journal/bugs/open/ssl-version-is-missing.md"),
        "SHOW STATUS LIKE 'Ssl_version'",
    ),
]


@pytest.fixture
def ports(mysql_port, cluster, database):
    """The ports of MySQL and Twinleaf, which both have `database`."""
    with connect(mysql_port) as connection:
        query(connection, f"CREATE DATABASE {database}")
    return mysql_port, cluster.mysql_ports[0]


@pytest.mark.parametrize("statements", CASES)
def test_result_equals_that_of_mysql(ports, database, statements):
    results = []
    for port in ports:
        with connect(port) as connection:
            for statement in (f"USE {database}", *statements[:-1]):
                query(connection, statement)
            outcome = execute(connection, statements[-1])
            results.append((outcome.error, outcome.rows))
    expected, actual = results
    assert expected[0] == 0
    assert_known_bug_fixed(actual == expected, f"the result is {actual} instead of {expected}")


@known_bug("journal/bugs/open/reset-changes-active-roles.md")
def test_reset_of_a_connection_keeps_the_active_roles(ports):
    roles = []
    for port in ports:
        with connect(port) as connection:
            query(connection, "CREATE ROLE writer")
            query(connection, "CREATE USER pooled DEFAULT ROLE writer")
        with pymysql.connect(host=HOST, port=port, user="pooled") as connection:
            query(connection, "SET ROLE NONE")
            connection._execute_command(COM_RESET_CONNECTION, b"")
            connection._read_ok_packet()
            roles += query(connection, "SELECT CURRENT_ROLE()")[0]
    assert roles[0] == "NONE"
    assert_known_bug_fixed(roles[1] == "NONE", f"the active role is {roles[1]}")
