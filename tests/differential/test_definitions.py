"""Compares the outcomes of definitions, alterations and loads with MySQL's."""

import pymysql
import pytest

from tests.cluster.harness import HOST, query
from tests.differential.outcome import execute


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
    assert actual == expected


def test_function_in_a_generated_column_has_the_collation_of_mysql(connections):
    for server in connections:
        query(
            server,
            "CREATE TABLE t (id INT, is_equal BOOL AS (HEX(id) = CONCAT(HEX(id), SPACE(1))))",
        )
        query(server, "INSERT INTO t (id) VALUES (10)")
    expected, actual = (query(server, "SELECT is_equal FROM t") for server in connections)
    assert expected == [(1,)]
    assert actual == expected


@pytest.mark.parametrize(
    ("statement", "expected_error"),
    [("ALTER TABLE t ADD b INT", 1100), ("CREATE INDEX a ON t (a)", 1100), ("TRUNCATE t", 0)],
)
def test_lock_of_an_alias_permits_what_it_does_in_mysql(connections, statement, expected_error):
    for server in connections:
        query(server, "CREATE TABLE t (id INT PRIMARY KEY, a INT)")
        query(server, "LOCK TABLES t AS other WRITE")
        assert execute(server, statement).error == expected_error


def test_table_with_a_read_lock_can_be_altered_if_its_alias_has_a_write_lock(connections):
    for server in connections:
        query(server, "CREATE TABLE t (id INT PRIMARY KEY)")
        query(server, "LOCK TABLES t READ")
        assert execute(server, "ALTER TABLE t ADD a INT").error == 1099
        query(server, "LOCK TABLES t READ, t AS other WRITE")
        assert execute(server, "ALTER TABLE t ADD a INT").error == 0


def run_statements(connections, statements):
    """Asserts that each statement has the same error and rows on both servers."""
    for statement in statements:
        expected, actual = (execute(server, statement) for server in connections)
        assert (actual.error, actual.rows) == (expected.error, expected.rows), statement


@pytest.mark.parametrize("kind", ["", "TEMPORARY"])
def test_bits_are_converted_as_in_mysql(connections, kind):
    statements = [
        f"CREATE {kind} TABLE t (a BIT(8), b BIT(20), c BIT(16), d BIT(8), e BIT(8))",
        "INSERT INTO t VALUES (49, 49, 0xc3a9, 49, 200)",
        "ALTER TABLE t MODIFY a BLOB, MODIFY b TEXT, MODIFY c TEXT CHARSET latin1",
        "ALTER TABLE t MODIFY d CHAR(5)",
        "ALTER TABLE t MODIFY e TEXT",
        "SELECT HEX(a), HEX(b), HEX(c), HEX(d), HEX(e) FROM t",
    ]
    run_statements(connections, statements)
