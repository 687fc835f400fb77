"""Compares the errors and values that depend on the algorithm of ALTER TABLE with MySQL's."""

import pytest

from tests.cluster.harness import query
from tests.differential.outcome import connect, execute


@pytest.fixture
def connections(mysql_port, cluster, database):
    """Connections to MySQL and Twinleaf, in an empty database."""
    with connect(mysql_port) as reference, connect(cluster.mysql_ports[0]) as connection:
        query(reference, f"CREATE DATABASE {database}")
        for server in (reference, connection):
            server.select_db(database)
        yield reference, connection


@pytest.mark.parametrize(
    ("clause", "expected_error"),
    [
        ("ADD KEY (a)", 1845),
        ("MODIFY a INT NOT NULL", 1845),
        ("ADD CHECK (a > 0)", 1845),
        ("ADD b INT AS (a) STORED", 1845),
        ("ADD b INT DEFAULT (a + 1)", 1845),
        ("MODIFY a VARCHAR(20)", 1846),
        ("MODIFY name VARCHAR(5)", 1846),
        ("ADD FULLTEXT (name)", 1846),
        ("ADD FOREIGN KEY (a) REFERENCES t (id)", 1846),
        ("DROP PRIMARY KEY", 1846),
        ("ADD b INT NOT NULL DEFAULT 7", 0),
        ("ADD b INT AS (a) VIRTUAL", 0),
        ("MODIFY size ENUM('s', 'm')", 0),
        ("DROP name", 0),
        ("DROP KEY size, ADD KEY size (size)", 0),
        ("DROP KEY size, ADD KEY (size)", 0),
        ("DROP KEY size, ADD KEY (a)", 1845),
        ("DROP PRIMARY KEY, ADD PRIMARY KEY (id)", 0),
        ("DROP PRIMARY KEY, ADD PRIMARY KEY (id, total)", 1845),
        ("ADD b INT REFERENCES t (id)", 0),
        ("MODIFY size ENUM('S', 'm')", 0),
        ("MODIFY size ENUM('m', 's')", 1846),
        ("MODIFY kind SET('x') COLLATE utf8mb4_bin", 0),
        ("MODIFY kind SET('x') CHARSET latin1", 0),
        ("MODIFY total INT AS (ID + 01) STORED NOT NULL", 0),
        ("MODIFY total INT AS (id + 2) STORED NOT NULL", 1845),
    ],
)
def test_instant_algorithm_is_refused_as_in_mysql(connections, clause, expected_error):
    for server in connections:
        query(
            server,
            "CREATE TABLE t (id INT PRIMARY KEY, a INT, name VARCHAR(9), size ENUM('s'),"
            " kind SET('x'), total INT AS (id + 1) STORED NOT NULL, KEY (size))",
        )
        outcome = execute(server, f"ALTER TABLE t {clause}, ALGORITHM = INSTANT")
        assert outcome.error == expected_error


@pytest.mark.parametrize(
    "clauses",
    [
        "DOUBLE(10, 2)",
        "DOUBLE(4, 2) NOT NULL",
        "DOUBLE(10, 2), ADD KEY (count)",
        "DOUBLE(10, 2) UNSIGNED",
        "FLOAT(10, 2)",
        "DOUBLE(10, 2), ALGORITHM = COPY",
        "DOUBLE(10, 2), MODIFY count BIGINT",
        "DOUBLE(10, 2), ADD CHECK (count > 0)",
    ],
)
def test_lower_scale_rounds_a_double_only_if_mysql_copies_the_table(connections, clauses):
    statements = [
        "CREATE TABLE t (id INT PRIMARY KEY, price DOUBLE(10, 4), count INT, KEY (price),"
        " CHECK (price > 0))",
        "INSERT INTO t VALUES (1, 1.2345, 1), (2, 1.23, 1), (3, 1234.5678, 1)",
        f"ALTER TABLE t MODIFY price {clauses}",
        "UPDATE t SET count = 2",
        "SELECT price, ROUND(price * 1e4), price = 1.23 FROM t ORDER BY id",
    ]
    for statement in statements:
        expected, actual = (execute(server, statement) for server in connections)
        assert (actual.error, actual.rows) == (expected.error, expected.rows), statement
    for condition in ("= 1.23", "= 1.2345", "> 1.23", "<= 1.23", "IN (1.23, 7)", "> 1000"):
        indexed, scanned = (
            query(connections[1], f"SELECT id FROM t {hint} WHERE price {condition} ORDER BY id")
            for hint in ("FORCE INDEX (price)", "IGNORE INDEX (price)")
        )
        assert indexed == scanned, condition
