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
        "create-select-beside-temporary-table",
        known_bug("journal/bugs/open/temporary-table-hides-name.md"),
        "CREATE TEMPORARY TABLE t (a INT)",
        "CREATE TABLE t SELECT 1 AS b",
    ),
    make_case(
        "columns-of-hidden-view",
        known_bug("journal/bugs/open/temporary-table-hides-name.md"),
        "CREATE VIEW t AS SELECT 1 AS b",
        "CREATE TEMPORARY TABLE t (a INT)",
        "SHOW COLUMNS FROM t LIKE 'b'",
    ),
    make_case(
        "collation-of-day-name",
        known_bug("journal/bugs/open/default-collation-of-some-results.md"),
        "SET NAMES utf8mb4 COLLATE utf8mb4_bin",
        "SELECT COLLATION(DAYNAME('2024-01-01'))",
    ),
    make_case(
        "update-to-default",
        known_bug("journal/bugs/open/update-to-default-keeps-generated-value.md"),
        "CREATE TABLE t (created TIMESTAMP, day DATE AS (DATE(created)) STORED)",
        "INSERT INTO t (created) VALUES ('2020-01-01 23:00:00')",
        "SET time_zone = '+09:00'",
        "UPDATE t SET day = DEFAULT",
        "SELECT day FROM t",
    ),
    make_case(
        "checksum-with-expression-index",
        known_bug("journal/bugs/open/checksum-differs-from-mysql.md"),
        "CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), KEY ((LOWER(name))))",
        "INSERT INTO t VALUES (1, 'Oak')",
        "CHECKSUM TABLE t",
    ),
    make_case(
        "checksum-with-row-format",
        known_bug("journal/bugs/open/checksum-differs-from-mysql.md"),
        "CREATE TABLE t (id INT PRIMARY KEY, total INT) ROW_FORMAT = DYNAMIC",
        "INSERT INTO t VALUES (1, 10)",
        "CHECKSUM TABLE t",
    ),
    make_case(
        "index-on-left-of-text",
        known_bug("journal/bugs/open/valid-expressions-refused-in-definitions.md"),
        "CREATE TABLE t (body TEXT, KEY ((LEFT(body, 5))))",
    ),
    make_case(
        "generated-from-unixtime",
        known_bug("journal/bugs/open/valid-expressions-refused-in-definitions.md"),
        "CREATE TABLE t (seconds INT, created DATETIME AS (FROM_UNIXTIME(seconds)))",
    ),
    make_case(
        "key-usage-of-expression",
        known_bug("journal/bugs/open/hidden-column-in-key-usage.md"),
        "CREATE TABLE t (name VARCHAR(9), UNIQUE KEY ((LOWER(name))))",
        "SELECT COLUMN_NAME FROM information_schema.KEY_COLUMN_USAGE"
        " WHERE TABLE_SCHEMA = DATABASE()",
    ),
    make_case(
        "trailing-zero-byte",
        known_bug("journal/bugs/open/trailing-zero-byte-is-refused.md"),
        "SELECT 1\0",
    ),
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


@known_bug("journal/bugs/open/computed-tinyint-is-boolean.md")
def test_computed_result_lacks_the_display_width_of_a_boolean(ports, database):
    is_boolean = []
    for port in ports:
        with connect(port) as connection, connection.cursor() as cursor:
            cursor.execute(f"CREATE TABLE {database}.t (status TINYINT(1))")
            cursor.execute(f"SELECT ANY_VALUE(status) FROM {database}.t")
            _, type_code, _, length, *_ = cursor.description[0]
            is_boolean.append((type_code, length) == (pymysql.FIELD_TYPE.TINY, 1))
    assert not is_boolean[0]
    assert_known_bug_fixed(not is_boolean[1], "the result column is a TINYINT(1)")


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


@known_bug("journal/bugs/open/error-messages-have-raw-bytes.md")
def test_duplicate_of_a_binary_key_is_escaped_in_the_message(ports, database):
    messages = []
    for port in ports:
        with connect(port) as connection:
            query(connection, f"CREATE TABLE {database}.t (id BINARY(3) PRIMARY KEY)")
            query(connection, f"INSERT INTO {database}.t VALUES (0x610062)")
            outcome = execute(connection, f"INSERT INTO {database}.t VALUES (0x610062)")
            assert outcome.error == pymysql.constants.ER.DUP_ENTRY
            messages.append(outcome.message)
    assert "\0" not in messages[0]
    assert_known_bug_fixed("\0" not in messages[1], f"the message is {messages[1]!r}")
