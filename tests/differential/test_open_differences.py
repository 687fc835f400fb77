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

GENERAL_COLLATION = "SET NAMES utf8mb4 COLLATE utf8mb4_general_ci"
CONFLICTING_VARIABLES = {
    "variable-in-metadata-subquery": (
        GENERAL_COLLATION,
        "SET @v = 'x'",
        "SELECT @v IN (SELECT column_name FROM information_schema.columns WHERE table_name = 't')",
    ),
    "variable-and-copied-metadata": (
        GENERAL_COLLATION,
        "CREATE TABLE copied SELECT column_name AS name FROM information_schema.columns LIMIT 1",
        "SET @v = 'x'",
        "SELECT COUNT(*) FROM copied WHERE name = @v",
    ),
    "variable-of-system-variable": (
        GENERAL_COLLATION,
        "SET @v = @@time_zone",
        "SELECT COUNT(*) FROM t WHERE modern = @v",
    ),
    "variable-of-nullif": (
        GENERAL_COLLATION,
        "SET @v = NULLIF(DATE'2024-01-02', 1)",
        "SELECT COUNT(*) FROM t WHERE general = @v",
    ),
    "variable-of-empty-cut": (
        GENERAL_COLLATION,
        "SET @v = LEFT(NOW(), 0)",
        "SELECT CONCAT(@v, 'ж')",
    ),
    "variable-of-default-connection": (
        "SET NAMES utf8mb4 COLLATE utf8mb4_0900_ai_ci",
        "SET @v = LEFT(NOW(), 7)",
        "SELECT COUNT(*) FROM t WHERE general = @v",
    ),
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
        "copy-of-double-from-temporary-table",
        known_bug("journal/bugs/open/kept-digits-are-rounded.md"),
        "CREATE TABLE t (amount DOUBLE, price DOUBLE(10, 2))",
        "INSERT INTO t (amount) VALUES (1.2345)",
        "UPDATE t, (SELECT SUM(amount) AS total FROM t) totals SET price = total",
        "SELECT ROUND(price * 1e4) FROM t",
    ),
    make_case(
        "stored-text-of-double-after-table-copy",
        known_bug("journal/bugs/open/kept-digits-give-other-results.md"),
        "CREATE TABLE t (n INT, price DOUBLE(10, 4), label CHAR(20) AS (CONCAT(price)) STORED)",
        "INSERT INTO t (price) VALUES (1.2345)",
        "ALTER TABLE t MODIFY price DOUBLE(10, 2)",
        "ALTER TABLE t MODIFY n BIGINT",
        "SELECT label FROM t",
    ),
    *(
        make_case(
            f"kept-digits-in-{name}",
            known_bug("journal/bugs/open/kept-digits-give-other-results.md"),
            "CREATE TABLE t (amount DOUBLE, price DOUBLE(10, 2), list_price DOUBLE(10, 2))",
            "INSERT INTO t VALUES (1.2345, amount, 1.23)",
            f"SELECT COUNT(*) FROM t WHERE {condition}",
        )
        for name, condition in {
            "subquery": "price IN (SELECT list_price FROM t)",
            "nullif": "NULLIF(price, list_price) IS NULL",
        }.items()
    ),
    make_case(
        "definition-with-case",
        known_bug("journal/bugs/open/some-definitions-ignore-table-collation.md"),
        "CREATE TABLE t (n INT, is_lower BOOL AS (CASE HEX(n) WHEN LOWER(HEX(n)) THEN 1 END))"
        " COLLATE utf8mb4_bin",
        "INSERT INTO t (n) VALUES (10)",
        "SELECT is_lower FROM t",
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
    *(
        make_case(
            name,
            known_bug("journal/bugs/open/variable-has-conflicting-collation.md"),
            "CREATE TABLE t (modern CHAR(9) COLLATE utf8mb4_0900_ai_ci,"
            " general CHAR(9) COLLATE utf8mb4_general_ci)",
            *statements,
        )
        for name, statements in CONFLICTING_VARIABLES.items()
    ),
    make_case(
        "bit-function-in-text-column",
        known_bug("journal/bugs/open/some-writes-differ-from-mysql.md"),
        "CREATE TABLE t (bits BIT(8), label TEXT)",
        "INSERT INTO t (bits) VALUES (65)",
        "UPDATE t SET label = COALESCE(bits)",
        "SELECT label FROM t",
    ),
    *(
        make_case(
            name,
            known_bug("journal/bugs/open/some-definitions-differ-from-mysql.md"),
            "CREATE TABLE t (n INT DEFAULT 5 COMMENT 'size')",
            f"CREATE VIEW v AS SELECT {value} AS n FROM t",
            f"SELECT {attribute} FROM information_schema.columns"
            " WHERE table_schema = DATABASE() AND table_name = 'v'",
        )
        for name, value, attribute in (
            ("default-of-view-column", "n", "column_default"),
            ("comment-of-view-maximum", "MAX(n)", "column_comment"),
        )
    ),
    make_case(
        "index-with-name-of-foreign-key",
        known_bug("journal/bugs/open/some-definitions-differ-from-mysql.md"),
        "CREATE TABLE t (id INT PRIMARY KEY, parent INT,"
        " CONSTRAINT fk FOREIGN KEY (parent) REFERENCES t (id))",
        "ALTER TABLE t ADD KEY fk (parent)",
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


@known_bug("journal/bugs/open/some-writes-differ-from-mysql.md")
def test_ignored_check_violation_is_no_duplicate(connection):
    query(connection, "CREATE TABLE t (n INT CHECK (n > 0))")
    query(connection, "INSERT IGNORE INTO t VALUES (1), (-1), (2)")
    message = connection._result.message.decode()
    assert "Warnings: 1" in message
    assert_known_bug_fixed("Records: 2  Duplicates: 0" in message, message)
