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
        "copy-of-double-with-reduced-scale",
        known_bug("journal/bugs/open/kept-digits-are-rounded.md"),
        "CREATE TABLE t (id INT PRIMARY KEY, price DOUBLE(10, 4))",
        "INSERT INTO t VALUES (1, 1.2345)",
        "ALTER TABLE t MODIFY price DOUBLE(10, 2)",
        "INSERT INTO t SELECT 2, price FROM t",
        "SELECT ROUND(price * 1e4) FROM t WHERE id = 2",
    ),
    make_case(
        "reduced-scale-of-double-with-virtual-column",
        known_bug("journal/bugs/open/kept-digits-are-rounded.md"),
        "CREATE TABLE t (id INT PRIMARY KEY, price DOUBLE(10, 4), tax DOUBLE AS (price / 5))",
        "INSERT INTO t (id, price) VALUES (1, 1.2345)",
        "ALTER TABLE t MODIFY price DOUBLE(10, 2)",
        "SELECT ROUND(price * 1e4) FROM t",
    ),
    make_case(
        "definition-with-two-emojis",
        known_bug("journal/bugs/open/definition-takes-emojis-as-equal.md"),
        "CREATE TABLE t (d DATE, is_equal BOOL AS (DATE_FORMAT(d, '😀') = DATE_FORMAT(d, '😁')))",
        "INSERT INTO t (d) VALUES ('2020-01-01')",
        "SELECT is_equal FROM t",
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
