"""Definitions and loads whose outcomes still differ from MySQL's. Each is an open bug."""

import pymysql
import pytest

from tests.cluster.harness import HOST, query
from tests.differential.outcome import execute
from tests.known_bugs import assert_known_bug_fixed, known_bug


@pytest.fixture
def connections(mysql_port, cluster, database):
    """Connections to MySQL and Twinleaf, in an empty database with a binary collation."""
    options = {"host": HOST, "user": "root", "autocommit": True, "local_infile": True}
    with (
        pymysql.connect(port=mysql_port, **options) as reference,
        pymysql.connect(port=cluster.mysql_ports[0], **options) as connection,
    ):
        query(reference, "SET GLOBAL local_infile = ON")
        for server in (reference, connection):
            query(server, f"CREATE DATABASE {database}_bin COLLATE utf8mb4_bin")
            server.select_db(f"{database}_bin")
        yield reference, connection


@known_bug("journal/bugs/open/definitions-and-loads-use-default-collation.md")
def test_variable_of_a_load_has_the_collation_of_the_database(connections, tmp_path):
    path = tmp_path / "names.txt"
    path.write_text("Oak\n")
    for server in connections:
        query(server, "CREATE TABLE t (is_equal BOOL)")
        query(
            server, f"LOAD DATA LOCAL INFILE '{path}' INTO TABLE t (@v) SET is_equal = @v = 'oak'"
        )
    expected, actual = (query(server, "SELECT is_equal FROM t") for server in connections)
    assert expected == [(0,)]
    assert_known_bug_fixed(actual == expected, f"the rows are {actual} instead of {expected}")


@known_bug("journal/bugs/open/definitions-and-loads-use-default-collation.md")
def test_function_in_a_generated_column_has_the_collation_of_mysql(connections):
    for server in connections:
        query(
            server,
            "CREATE TABLE t (id INT, is_equal BOOL AS (HEX(id) = CONCAT(HEX(id), SPACE(1))))",
        )
        query(server, "INSERT INTO t (id) VALUES (10)")
    expected, actual = (query(server, "SELECT is_equal FROM t") for server in connections)
    assert expected == [(1,)]
    assert_known_bug_fixed(actual == expected, f"the rows are {actual} instead of {expected}")


@known_bug("journal/bugs/open/alter-table-lacks-two-errors.md")
@pytest.mark.parametrize(
    ("lock", "clause", "expected_error"),
    [("t", "ADD KEY (a), ALGORITHM = INSTANT", 1845), ("t AS other", "ADD b INT", 1100)],
    ids=["instant-algorithm", "locked-alias"],
)
def test_alteration_gets_the_error_of_mysql(connections, lock, clause, expected_error):
    for server in connections:
        query(server, "CREATE TABLE t (id INT PRIMARY KEY, a INT)")
        query(server, f"LOCK TABLES {lock} WRITE")
    expected, actual = (execute(server, f"ALTER TABLE t {clause}").error for server in connections)
    assert expected == expected_error
    assert actual in (0, expected)
    assert_known_bug_fixed(actual == expected, f"ALTER TABLE succeeds instead of error {expected}")
