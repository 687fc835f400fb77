"""Statements whose results still differ from MySQL's. Each is an open bug."""

import pytest

from tests.cluster.harness import query
from tests.differential.outcome import connect, execute
from tests.known_bugs import assert_known_bug_fixed, known_bug


def make_case(name, mark, *statements):
    return pytest.param(statements, id=name, marks=mark)


MIXED_OPERANDS = {
    "digits-of-64-bits-as-hours": "MAKETIME(BIN(-n), 5, 1)",
    "greatest-of-text-and-time": "GREATEST(digits, moment) BETWEEN unknown AND DATE(moment)",
    "validity-of-null-set": "JSON_VALID(IF(n = 0, flags, NULL))",
    "choice-of-number-and-time": (
        "TIMESTAMP(day, CASE WHEN n = 0 THEN n ELSE TIMESTAMP'2023-12-31 10:00:00' END)"
    ),
    "choice-of-number-and-date": "TIMEDIFF(-2.5, IF(n = 0, n, day))",
}

# The last statement of each case differs.
CASES = [
    make_case(
        "copy-of-double-through-union",
        known_bug("journal/bugs/open/kept-digits-are-rounded.md"),
        "CREATE TABLE t (id INT PRIMARY KEY, price DOUBLE(10, 4))",
        "INSERT INTO t VALUES (1, 1.2345)",
        "ALTER TABLE t MODIFY price DOUBLE(10, 2)",
        "INSERT INTO t SELECT 2, price FROM t UNION SELECT 3, price FROM t",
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
        "copy-of-double-by-generated-column",
        known_bug("journal/bugs/open/kept-digits-are-rounded.md"),
        "CREATE TABLE t (amount DOUBLE, price DOUBLE(10, 2) AS (amount) STORED)",
        "INSERT INTO t (amount) VALUES (1.2345)",
        "SELECT ROUND(price * 1e4) FROM t",
    ),
    make_case(
        "definition-with-pattern",
        known_bug("journal/bugs/open/some-definitions-ignore-table-collation.md"),
        "CREATE TABLE t (n INT, is_lower BOOL AS (HEX(n) LIKE LOWER(HEX(n)))) COLLATE utf8mb4_bin",
        "INSERT INTO t (n) VALUES (10)",
        "SELECT is_lower FROM t",
    ),
    make_case(
        "definition-after-change-of-collation",
        known_bug("journal/bugs/open/some-definitions-ignore-table-collation.md"),
        "CREATE TABLE t (n INT, is_lower BOOL AS (HEX(n) = LOWER(HEX(n))))",
        "INSERT INTO t (n) VALUES (10)",
        "ALTER TABLE t COLLATE utf8mb4_bin",
        "SELECT is_lower FROM t",
    ),
    make_case(
        "checksum-without-strict-mode",
        known_bug("journal/bugs/open/checksum-of-some-expression-indexes.md"),
        "SET sql_mode = ''",
        "CREATE TABLE t (id INT PRIMARY KEY, name CHAR(3) NOT NULL, KEY ((LOWER(name))))",
        "INSERT INTO t VALUES (1, 'Oak')",
        "CHECKSUM TABLE t",
    ),
    make_case(
        "index-with-name-of-implicit-index",
        known_bug("journal/bugs/open/implicit-index-keeps-its-name.md"),
        "CREATE TABLE parent (id INT PRIMARY KEY)",
        "CREATE TABLE t (fk INT, CONSTRAINT fk1 FOREIGN KEY (fk) REFERENCES parent (id))",
        "ALTER TABLE t ADD KEY fk1 (fk)",
    ),
    *(
        make_case(
            name,
            known_bug("journal/bugs/open/rare-mixes-of-operand-types.md"),
            "CREATE TABLE t (n INT, digits TEXT, moment DATETIME, day DATE, unknown DECIMAL(5, 2),"
            " flags SET('a'))",
            "INSERT INTO t VALUES (1, '10', '2023-12-31 23:59:59', '2024-03-31', NULL, NULL)",
            f"SELECT {expression} FROM t",
        )
        for name, expression in MIXED_OPERANDS.items()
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
