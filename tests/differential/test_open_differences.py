"""Statements whose results still differ from MySQL's. Each is an open bug."""

import pytest

from tests.cluster.harness import query
from tests.differential.outcome import connect, execute
from tests.known_bugs import assert_known_bug_fixed, known_bug


def make_case(name, mark, *statements):
    return pytest.param(statements, id=name, marks=mark)


# The last statement of each case differs.
CASES = [
    make_case(
        "reduced-scale-of-double",
        known_bug("journal/bugs/open/alter-rounds-doubles.md"),
        "CREATE TABLE t (id INT PRIMARY KEY, price DOUBLE(10, 4))",
        "INSERT INTO t VALUES (1, 1.2345)",
        "ALTER TABLE t MODIFY price DOUBLE(10, 2)",
        "SELECT price * 1e2 FROM t",
    ),
    make_case(
        "checksum-with-address-test",
        known_bug("journal/bugs/open/checksum-of-some-expression-indexes.md"),
        "CREATE TABLE t (address CHAR(15) NOT NULL, KEY ((IS_IPV4(address))))",
        "INSERT INTO t VALUES ('1.2.3.4')",
        "CHECKSUM TABLE t",
    ),
    make_case(
        "checksum-without-strict-mode",
        known_bug("journal/bugs/open/checksum-of-some-expression-indexes.md"),
        "SET sql_mode = ''",
        "CREATE TABLE t (id INT PRIMARY KEY, name CHAR(3) NOT NULL, KEY ((LOWER(name))))",
        "INSERT INTO t VALUES (1, 'Oak')",
        "CHECKSUM TABLE t",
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


@known_bug("journal/bugs/open/alter-ignores-instant-algorithm.md")
def test_instant_algorithm_is_refused_for_an_index(ports, database):
    errors = []
    for port in ports:
        with connect(port) as connection:
            query(connection, f"CREATE TABLE {database}.t (id INT PRIMARY KEY, a INT)")
            statement = f"ALTER TABLE {database}.t ADD KEY (a), ALGORITHM = INSTANT"
            errors.append(execute(connection, statement).error)
    assert errors in ([1845, 0], [1845, 1845])
    assert_known_bug_fixed(errors[1] == 1845, "ALTER TABLE succeeds instead of error 1845")
